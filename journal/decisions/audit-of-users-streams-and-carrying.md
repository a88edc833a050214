# An outside check of users, messages, streams, scripts and carrying

**Problem.** The [audit](../../test/audit/README.md) listed all five as not checked, and the drill used none of the new types.
The model that added them wrote none of the product, but for the one fix below, which has had no outside check.

| Option for the drill | Verdict |
|---|---|
| New classes in its generator and checker | Not built. Each rule would be written twice. |
| The audit's clients, told of the drill's faults | Not built. The audit allows a merge 6 s, and a scenario may need the promised 25. |
| The audit's clients, told of no faults | Chosen. It checks sessions and final copies, and leaves freshness and waits to the audit. |

The first demo failed, because the check of order took the untold split for a whole mesh. That check is now left out of drills. The next five passed.

## Findings

Nine runs sent 6.0 million commands. Eight of them ran two at a time on four cores, which is too few: the audit's own timer was up to 0.7 s late. All had the role `auto`.
None lost a saved write, or broke `log`, `group`, `revoke`, `rights`, `carry` or `transaction`. Only one broke no check. None ran on the final code.

| Run | Finding | What it was |
|---|---|---|
| Episodes 3 | `XREAD BLOCK` on a node that had just started gave nil, with entries 4 s old | **A wrong answer, fixed.** Any refusal was taken for a merge. Now the last try's refusal is the answer, unless a merge caused it. A second run had none. |
| Errands 1 | Two messages got `TRYAGAIN`, and reached a subscriber on their node | **A wrong answer, open, with no test.** The node was paused with them under way. From reading, it refuses what waited through a pause, though the broker has it. The first guess, a timeout, was wrong. |
| Jams 1 | Two hosts for 3 s after a heal over 1 Mbit/s, until one was killed | **Not mended here.** The far host logged that the path could not carry the feed, and elected no other. |
| Episodes 3, second run | Eight deliveries of messages were missed in a whole mesh | Not traced. An election may lose them, and the check does not allow for one. |
| Episodes 1 | Two hosts and old reads after four quick splits | [Known](audit-of-jams.md#after-the-last-fixes). A run after that fix had neither. |
| Episodes 1, second run | Missing keys had different versions on different nodes | Probably read while deletes were being freed. The one comparison took the whole 30 s, so there was no second. |
| Mishaps 1 | Old and refused reads, 6 to 9 s after a heal | In those that I read, a promoted cache got its parcel after 8.7 s. The audit allows 6, and the manual 25. |

| The new clients' own faults | Now |
|---|---|
| `EXEC` gave nil with no cause, since a write can fall between `WATCH` and the read | They read before and after it |
| `EVAL_RO` got `TRYAGAIN`, not `STALE` | Allowed: the host runs every script |
| A value was a conflict, though replaced after a file had taken it | Such a file counts as a split between the two writes |
| The merge after a minute apart took over 6 s | That heal is strain |

## The late return of the best host

The `rank` finding of the [earlier runs](audit-of-jams.md#after-the-last-fixes) is a false alarm. In both logs the sides met 1.3 s after the heal, and the best host returned 5.3 s later, as its probation requires.
The check assumes a meeting within 1 s. It is unchanged.
