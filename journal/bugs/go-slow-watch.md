# A slow Go watch fell behind with no warning

**Found by** a model-run tester of clients (`test/cases/sessions/go-slow-watch-goes-back.py`).

**How it showed.** A loop that took 100 ms for each event got a value over 8 s old, just after the same client had read a newer one.

**Cause.** The watch read its socket only between events. The node skips values only once the socket's buffers and 4 MiB more are full.

**Fix.** A goroutine reads the stream into an inbox of each key's latest value (`client/inbox.go`). A failure of the stream passes the events that wait. That bounds the age, but a stream may still trail a read. So calls mark the keys that they name, and the watch reads a marked key again before it yields it.

**Tests.** `TestASlowLoopSkipsToTheLatestValue` and `TestAWatchGivesNothingOlderThanACallHasSeen`.

**Cost.** A slow loop holds up to one copy of the watched data. A client that uses the keys that it watches makes up to one more read for each use.

**Left.** The node's own queue was [mended later](raw-watch-gave-old-values.md). A client of `ATOLL.WATCH` or of the HTTP port must drain its own socket: the node cannot take back what is in it. The port's own client reads only 64 KiB ahead, since that is the node's memory.
