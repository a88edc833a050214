# An increment counted twice if its connection broke within 0.6 s

**Found by** a model-run tester of clients (`cases/client-quick-reset-resend-counts-twice.py`).

**How it showed.** A connection ended 0.1 s after an `INCR`, before any reply. The resend ran too.

**Cause.** The guard knew only of timeouts, but stock clients resend on any broken connection.

**Fix.** If an increment still waits for its reply, a reset leaves an attempt at any age, and so does a close that came over 10 ms after the input. The node takes that back if the client then acks the reply, unless it has greeted as a library: it had closed only its side.

**Tests.** `TestAnIncrementWhoseConnectionBreaksBeforeItsReplyDoesNotRunAgain` replaces a test that demanded the double count. `TestAClientThatClosesOnlyItsSideAbandonsNothing` guards the other side.

**Cost.** An app that cancels an increment, or leaves before its reply, costs the next equal increment from its machine one `UNCERTAIN`.

**Left.** A reply that is already on its way when the connection breaks, within 0.6 s. Jedis resets after reading a reply, and before it has acked it.
