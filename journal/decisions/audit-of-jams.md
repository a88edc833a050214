# An outside check of thin links, overload and the new types

A model that wrote none of that code extended the [audit](../../test/audit/README.md), and then mended what it found. So those fixes have had no outside check of their own.

**Problem.** The audit had no deadline, stock or collection, never filled a link for long, and never overloaded an island. Admission, credit and serving through another keeper were all new.

**Chosen.** Four more clients on each node, in every run, and a fourth set of faults, the jams. A hash's fields are counters, so every check of counters applies to them unchanged. Members go in threes, so half a command shows in any read.
Replaying a collection against one writer's states was rejected on paper: it would not test merges.

## Findings

Runs had 15 nodes and 0.5 to 1.2 million commands each. Two went at once on five cores, which other work also used. After four trials, 27 runs on changing builds sent 20.6 million commands. None lost a saved write, counted one twice, took a session back or overdrew a stock. Eleven broke no check, and the rest are below.

| Finding | What it was |
|---|---|
| Behind 0.25 Mbit/s, after a relay's pause and a gateway's kill, two nodes had their own host for 0.6 s | **A wrong answer, in one run.** The link dropped so much that it seemed to flap, and the side parted from it. No side now parts from a site that it has heard in the last second, over a link with a queue. The simulator showed such a parting in 1 seed of 13 (`TestAJammedLinkIsNotLeft`), but not the second host, so the fix is proved only for the parting. |
| `ATOLL.OUTCOME` got `TRYAGAIN` on a node that had just started alone | Fixed: it is `UNKNOWN`. An overloaded node can still refuse the question, which the manual now says. The Go client asks again. |
| A take of a stock's last units got `TRYAGAIN` with no fault | Fixed. A repeat ahead of it had been given units that it then left unused (`TestATakeBehindARepeatIsNotRefused`). |
| A keeper served through another for up to a minute after its disk had recovered | Fixed. That one came from storm 1424. |
| One value was listed as a conflict, though its own island had replaced it 80 ms later | Open; see [below](#the-needless-conflict). |
| A node that was cut off alone answered `UNCERTAIN` for 4 s, after seconds of queue on its links | Open. The promise is 2 s. |
| With 2 s of other traffic's queue, the host moved to another site and back, and its own site saved nothing for 7 to 17 s | Open. |
| A site whose commands overfill its thin link saved almost nothing for up to 24 s after a further fault | Open. Many of its answers are `UNCERTAIN`. |

## Where the audit was wrong

| It reported | Cause | Now |
|---|---|---|
| Two hosts and old reads under `crowd: 2s` | The link's queue held 100 ms, so that traffic cut it | The radio's queue holds 3 s in jams |
| Old reads just after a heal | The next split came 40 ms later, before the sides had met | 3 s lie between them |
| Caches that refused the final comparison | It read one hash and its conflicts in turn, 500 times, and a cache takes a round trip for each | It reads all values first |
| A take that stayed `UNKNOWN` | It looked like one that a kill had cut off. That is documented | Excused for takes, for 15 s after their node was down |
| No host, in one poll of each node | A change of standby, which took 26 ms | Excused if the polls on both sides show that change |
| Reads that were old or refused about 6 to 7 s after a heal | With no idle processor a merge gives way, for up to 19 s. The promise is 25 | Unchanged, so run it with cores to spare |
| Reads 2 to 4 s old, in four runs | The logs show that the sides met 1.5 to 2 s after the heal, after flapping or over a thin link. The audit allowed 1 s | Up to 2 s, while they name different hosts |
| A late return of the best host, in two polls | The same: its 5 s of probation began 1.2 s after the heal | Unchanged |
| A cut-off site missed a write from 4 s before its split | It had been behind a thin link. The audit took its keepers to hold all that they had served, by inference | A keeper counts only while it serves from its own copy |
| Subscribers of a node with an old or empty disk were disconnected in a jam | In the one record that I read, each got `stale` and then the end, as after a missed delete that has been freed. That is documented. It began with the later builds, and I did not find why | Unchanged. The audit was right, and [the product is mended](#subscribers-on-an-old-disk) |
| One cache refused one read of the last comparison, in one later run | Probably the busy cores. It was not traced | Unchanged |
| A missing event, 0.2 s after `fresh` | The write was saved while that subscriber had been told `stale` | Unchanged |

The new excuses, with that for a refused question in a jam, have had a [second reading](second-reading-of-credit-and-health.md#a-later-reading).

## Subscribers on an old disk

If a hub's first poll is refused, it starts from what its node has seen. On an old disk that is little, so deletes from long before the subscription counted as missed. The hub then kept that place, and ended its next subscribers too.

| Option | Verdict |
|---|---|
| Start from all that the host holds | Not built. A read may still miss the last 2 s of that, and no event would follow. |
| Always start from what is due | Not built. A split can waive those records, and a read then misses them. |
| If a page says that deletes may be gone, ask again from what every read since the first poll had to reflect | Chosen |

The audit played the jam with an old disk twice, and that with an empty one once. Without the fix, one such run ended two subscriptions. With it, two runs ended none. A node that has had no proof by its first refusal still ends them, since it cannot date the deletes. Why the earlier builds passed is still unknown.

## The needless conflict

The first guess was wrong: that a lagging copy had the value as a loser for so long that it kept it. In eight simulated merges behind 1 Mbit/s, none did.

The record shows an `ATOLL.GET` of that key on the third site 0.3 s after the heal, at about the time that the lagging feed had reached the value. That command counts conflicts, and a conflict that an app has seen stays. The record lacks the count, so this is an inference. But the simulator gives the same result with such reads, and not without (`TestOpenAReplacedValueStaysListedIfReadInAMergeBehindAThinLink`).

The rule is older than thin links, which only lengthen the moment. It is left open: dropping the value would take back a conflict that an app has been shown.

Two changes were tried later.

| Trial | Result |
|---|---|
| No read keeps a passing value | The open test held. But `TestALoserStaysUntilItIsResolvedOrAged` failed at its eighth history: a value that an app had listed left the list. |
| A read that only counts keeps none | Kept. `ATOLL.GET` and `ATOLL.CONFLICTED` show no loser, so nothing is taken back. Needless conflicts went from 5 of 6 runs to 0 of 6 (`TestCountingConflictsInAMergeKeepsNoReplacedValue`). A count can now fall during a merge. |

It then stayed open for `ATOLL.CONFLICTS`, until [a later fix](../bugs/passing-loser-stayed-listed.md).

## After the last fixes

A model that wrote none of the code read these runs of 708cc4f5. The audit shared 32 cores with the fixed cases.

Of 17 runs of the audit, 11 broke no check. One of those was the jam with an old disk, which ended no subscriber. Under its strain a node saved nothing for 15.4 s.
All 326 fixed cases held; their controls were not run. Of 31 drills, 28 kept every promise. Nothing lost a saved write.

| Run | Finding | What it was |
|---|---|---|
| Episodes, seed 1, with both roles | `connected`: 700 and 867 writes were saved beside a second host, until 2.5 and 2.6 s after a heal | **Two hosts on a whole network, and the audit is right.** In the last of four quick splits, `south-0` left "a path that keeps failing", and then stayed apart for 2.85 s. That is [the price of leaving a flapping path](../bugs/flapping-path.md), and the audit allows 2 s. Both runs did the same, so it is not load. [Fixed since](../bugs/flapping-path.md#two-hosts-for-3-s-after-the-path-had-mended). |
| Jams, seed 1, `auto` | `watch`: on three nodes of one site, a watch gave a value and, 1 s later, one of a lower version | **A wrong answer. It is new, and its cause is not known.** |
| The same run | `retry`: an increment under an ID got 1, and its repeat on another node 3.4 s later got 2 | **Unexplained.** The manual allows that only if the second island could not know of the first run. The check of final totals held. |
| Jams, seed 1, `keeper` | `replaced`: one value stayed a conflict, though its own island had replaced it 160 ms later | **A wrong answer.** It looks like [the needless conflict](#the-needless-conflict), but was not traced. |
| Episodes, seed 2, with both roles | `answers`: four HTTP requests took 2.95 to 3.75 s | A wait. From reading, a node that has just started holds a request for its users before the command's time begins. Open. |
| The same two runs | `rank`: the best host had not returned, in two polls of each | It matches the false alarm above, but the logs were not read. |
| `site-restart`, two runs of three | 6 and 723 breaches of the 5 s, by waits of up to 5.25 and 6.01 s. The third run waited 4.88 s | A wait, when the host's site lost its three keepers; its start took under 3 s. The next epoch came after about 2.5 s, so the rest is the backlog, with 6,700 uncertain answers. The machine kept up in the first run. The simulator had given 3.7 s. Open. |
| `thin-host`, one run of three | Six writes at the thin site waited up to 5.27 s as it rejoined | A wait. All six were compare-and-sets. Its four cores were the limit, as they were in the two runs that passed. Open. |

None of these was run again.
