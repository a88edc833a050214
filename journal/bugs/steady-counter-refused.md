# A steady counter was refused for as long as it had been running

**Found by** a model-run tester of clients (`test/cases/commands-run/steady-counter-refused-for-its-lifetime.py`), also with ioredis at its defaults.

**How it showed.** An app sent 20 increments every 50 ms. After its own restart, or its node's, all got `UNCERTAIN w:resent` for 12 s and over 16 s.

**Cause.** Its batches passed for one slow pipeline as old as its connection, and its next connection for the resend. A stop also wrote that as many attempts, each of which could be claimed.

**Fix.** A timer's client rests between whole commands nearly all the time. A slow link cuts a pipeline anywhere, so it seldom seems to. The node adds up those rests, and a pipeline has ended after 4 s of them. A connection that has gone on for longer keeps only the starts of its last 0.6 s of rests. Under TLS the time in which a record arrives is no rest. The guard's two invariants are now at the top of `server/resend.go`.

**Test.** `TestASteadyCounterIsNotRefusedForAsLongAsItHadCounted`. In the case, the refusals now last 0.0 s and 0.6 s.

**Cost.** A resend whose parts all end with a command is known for only its first 4 s. On a connection that has been sending large pipelines for over 4 s, such a pipeline is known only if its rests add up to under 0.6 s.

**Option that lost.** A bound in plain time would let the tail of any slow resend count twice. A bound of 2.5 s is below the 3 s for which go-redis sends.

**Left.** A client that never rests, or whose writes end inside commands, is refused for as many increments as its last connection sent, if its first is the same. It cannot be told from a resend.
