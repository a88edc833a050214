# A script or transaction kept its pop at one of Atoll's own errors (2.6)

**Found by** model-run testers of public reports and of real programs: Laravel's queue and RQ.

**Seen.** A script popped a job of 5 kB, and failed to put it in a sorted set. The job was gone. So it was with a key outside `KEYS`, and in `MULTI`.

**Cause.** Such errors were handled as Redis's are, which keep earlier writes. But no script is written for them.

**Fix.** `refusal.IsOwn` tells them from Redis's. One ends a script, even under `pcall`, and the host takes the request back. A transaction is refused as it is queued, or taken back if the error depends on the data.

**A second round.** A tester of the clients found five that were only worded after the write: `LCS`, `PUBLISH`, `SELECT`, a cursor, and a missing library in a script that had not itself written.

**Cost.** A script can no longer try such a command with `pcall` and go on. The rule goes by an error's words, so a new limit must be worded like the others.

**Tests.** `TestARefusalThatRedisWouldNotGiveUndoesAScriptOrATransaction` tries each limit in four forms. Also `jobs/script-past-a-size-limit-loses-its-job` and `jobs/rq-empty-fails-and-takes-a-job`.
