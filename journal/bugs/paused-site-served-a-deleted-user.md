# A site that paused with its host served a deleted user

**Found by** a model-run tester of logins (`test/cases/guards/paused-site-serves-deleted-user.py`, also with `--short`).

**How it showed.** A site paused for 0.9 or 1.5 s and lost that time's packets, while another site deleted a user. After the pause, that user read, wrote and made a new administrator.

**Cause.** A woken node trusted its host's proof once its own links to other sites had answered. Most nodes have no such link, so they took the word of a host that had slept too. After a pause under 1 s, no node asked for an answer at all.

**Fix.** Each proof already says whether the host finds members silent. A node that knows any user now heeds that for 2 s after every freeze over 0.3 s. It waits until the silence has been over for two round trips, and the members that left are back. No message changed.

**Tests.** `TestNoNodeOfASiteThatSleptAndLostPacketsTrustsItsOldUsers`.

**Cost.** None in a mesh with no users. With users, a woken node may hold commands for longer, and refuses those that run out of time. These are the waits in the simulator, on two seeds, after pauses of 0.4, 0.9 and 1.5 s:

| What paused | Before | After |
|---|---|---|
| One small node | 0.01 to 0.41 s | 0.01 to 0.32 s |
| A whole site | 0.11 to 0.22 s | 0.11 to 1.02 s |
| The host alone | 0.06 to 0.08 s | 0.67 to 2 s |

**Not covered.** A node that knows no user yet keeps the old rule. By the code, a site that sleeps through a mesh's very first change of users can still serve `default` until its link is back.
