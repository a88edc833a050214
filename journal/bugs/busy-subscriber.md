# A subscriber with many patterns got no replies, and its node never stopped

**Found by** a model-run tester of limits: `test/cases/watches/subscriber-blocks-stop`. With 2,000 patterns and 10,000 writes a second that matched none, `PING` got no answer, and the node still ran 20 s after SIGTERM.

**Cause.** Such patterns are widened, so the connection tests each change against each one. Its turn ended only when it had nothing left, or 64 KiB to send. There was a second cause: a read of the socket gives way to a wake, and a busy listener is woken every millisecond.

**Fix.** A turn also ends after 10 ms. A listener that has input waiting reads it, woken or not. One that cannot keep up is told `stale`, as before.

**Test.** `TestASubscriberThatIsFarBehindIsStillAnswered` does not end without the fix.

**Cost.** One `poll` call for each turn of a listener.

**Not built.** An index of patterns. It would only move the limit.
