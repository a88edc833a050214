# An increment counted twice if its connection broke within 0.6 s

**Found by** a model-run tester of clients (`cases/client-quick-reset-resend-counts-twice.py`).

**How it showed.** A connection ended 0.1 s after an `INCR`, before any reply. The resend ran too.

**Cause.** The guard knew only of timeouts, but stock clients resend on any broken connection.

**The first fix.** If an increment still waits for its reply, a reset leaves an attempt at any age, and so does a close that came over 10 ms after the input. The node takes that back if the client then acks the reply, unless it has greeted as a library: it had closed only its side.

**Tests.** `TestAnIncrementWhoseConnectionBreaksBeforeItsReplyDoesNotRunAgain` replaces a test that demanded the double count. `TestAClientThatClosesOnlyItsSideAbandonsNothing` guards the other side.

**Cost.** An app that cancels an increment, or leaves before its reply, costs the next equal increment from its machine one `UNCERTAIN`.

**Left.** A reply that is already on its way when the connection breaks, within 0.6 s. Jedis resets after reading a reply, and before it has acked it.

## The first fix dropped the increments of scripts

A model-run tester of that fix found three bugs. Scripts that send a `SET` and an `INCR`, and exit 20 ms later, counted 1 of 20, with no fault. And the fix missed a close within 10 ms of the last input, and any proper close under TLS.
It had gone by the time between the input and the close. It now goes by who the client is: a library, which resends and never closes only its side, leaves an attempt however it ends. Any other client must have waited 0.6 s, as before. That removed the withdrawal of a hasty attempt.

The tests are `TestAScriptThatLeavesAtOnceIsNoTimeout` and the one above, which no longer pauses. The cases are `retry-unawaited-increments-dropped`, `retry-break-within-10ms-counts-twice` and `retry-tls-close-counts-twice`.

**Left.** An old library that does not name itself still counts twice after a quick break. A program that exits without awaiting a library's increment costs the next equal one an `UNCERTAIN`.
**That is an open regression.** A second tester showed that such programs chain: each refused one leaves a new attempt, so 1 of 20 counts (`cases/final-library-unawaited-increments-dropped.py`).
Letting an attempt be claimed only once would still drop every second one. The other choice is to undo this rule, which brings back the double count.
