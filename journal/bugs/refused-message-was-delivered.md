# A refused `PUBLISH` was delivered

**Found by** [the audit](../decisions/audit-of-users-streams-and-carrying.md), on a node that was paused.

**Cause.** A node that has just started or woken holds commands until it knows its users, and then refuses them. That check ran when a call reached the front of its queue. A message goes to the broker ahead of its turn, so the broker already had it. By the same order, a revoked user's message was not held either.

**Fix.** Every check now comes before the broker has the message, and after that only the broker may refuse it.

Reading for other refusals after that point gave two more cases. `publish_test.go` in `api/server` shows each without its fix.

| Case | Fix | Cost |
|---|---|---|
| A transaction that only read and published got `STALE` after it had published, if a gap opened meanwhile. It could also have run again. | It runs at the host, as one that writes does. `ATOLL.EXEC` already did. | A write's time. Its messages needed the host anyway. |
| A pipeline whose first write was refused invited a resend of all of it, with a message that was delivered. | That refusal is the bare word, as it is before a write. | None |

**Rejected.** Answering `UNCERTAIN` after a pause. The broker always knows.

## What the fix costs

A transaction that reads and publishes now runs at the host, so what it reads crosses the links. Twelve nodes behind 2 Mbit/s each sent up to ten a second, through five quick splits. In one pair of runs, other clients sent 1,889 IDs when the key was missing, and 1,406 when it had 8 KB. With 8 KB, two builds from before the fix gave 1,954 and 2,105.

With the large key, 23 repeats of a saved `ATOLL.ONCE INCR` answered 2. In the 11 that were traced in another run, the first attempt's host and standby were across a new split, where the manual lets a write run again. No total ended above 1. The first guess was that a fix had broken `ATOLL.ONCE`, but no repeat answered 2 in three runs with the missing key.
