# A Go client's session came to need both sides of a split

**Found by** a model-run tester of clients, in two ways (`test/cases/sessions/go-watch-on-other-side.py` and `test/cases/sessions/go-calls-span-split.py`).

**How it showed.** Every node refused the client until the merge. In the first case its watch also showed a counter without its own increment.

**Cause.** The session joined tokens from two nodes at once. A watch walked the addresses by itself, and a refused `Get` moved on while a `Set` was still in flight.

**Fix.** The session learns from one node at a time (`client/stay.go`). The next node gets no call until those on the last have ended, so it judges the whole token. Watches use the same node. A write that is still being resent on the old node teaches the session only its floor, and is then settled on the new one.

**Tests.** `TestCallsInFlightDoNotBindASessionToTwoSides` and `TestAWatchAndTheCallsKeepToOneNode`.

**Cost.** A move waits for the calls in flight: up to the node's timeout after a refusal, and 0.3 s after a silence. A plain `Set` that is cut short then is uncertain. Each move interrupts the client's watches, which fetch their prefixes again.

**Not built.** Ending the old node's calls at once would make a `Set` uncertain at each refusal of another call. Waiting for resends too would hold all calls for up to 8 s.
