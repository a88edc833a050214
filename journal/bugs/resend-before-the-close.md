# go-redis counted twice when its network dropped out

**Found by** a model-run tester of clients (`test/cases/count-once/dropout-makes-go-redis-count-twice.py`).

**How it showed.** After a dropout of 7.5 s, 17 of 20 calls in flight counted twice.

**Causes.** The resend's new connection got through before the old one's close, which waited for TCP's next try. If the first reply was lost, the node had no attempt yet. If the first request was lost, it came after its resend, and increments were no rivals of each other.

**Fix.** A connection counts as abandoned while its increment is over 0.6 s old and the kernel is sending the reply again (`server/cutoff.go`). An ack ends that. A slow reader is not affected, since a full window causes no retransmission.
And an increment that comes with its close, after 0.6 s of silence, is refused if its machine has counted on that key meanwhile.

**Tests.** `TestAResendIsKnownBeforeItsFirstConnectionIsSeenToEnd` and `TestAHeldUpIncrementDoesNotRunAfterItsResend` fail without the fix. `TestAConnectionThatComesBackAbandonsNothing` guards the other side.

**Cost.** After a dropout of over 0.6 s, each connection that has yet to come back can cost an equal increment from its machine an `UNCERTAIN`, and one more when its close comes. A script that is idle, then counts and exits at once, loses that increment if another on its machine has counted on the key meanwhile.

**Left.** A resend that comes while the first connection is open and has lost no reply. That is what a pool with two calls sends.
