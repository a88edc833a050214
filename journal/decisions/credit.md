# Writes go against credit from the queues on their way

**Problem.** Each keeper halved its own window when answers were late. A stall then cut it to a few KiB for seconds. And nothing slowed a writer whose feed drowned another site, since its own answers came at once.
The first version's figures were lost. All of these were measured afterwards.

**Choice.** The node that has a queue measures how fast it is served, and shares that rate out. Writes wait at their keeper, where they can still be put in order or refused.

| Real processes, one run each | Halving window | Credit |
|---|---|---|
| An import: its time; another site saves nothing for; reads nothing for | 1.8; 15.3; 35.5 s | **54.1**; 0.3; 0.1 s |
| A small writer beside a bulk writer saves nothing for; large values saved | 2.5 s; 440 | 0.4 s; **374** |
| A merge over a lossy satellite: longest wait at the host's site; uncertain answers | 7.8 s; 13,237 | 4.0 s; 3,340 |

The later build also has [admission](admission.md) and the new [rate rule](one-rate-rule.md). An import now takes as long as the slowest site's link needs.

## What each part gains

The simulator's `credit_test.go`, on 4 Mbit/s and 30 ms, with one part left out at a time. One seed, before the pacer's last change.

| Without | At five times the link: saved a second; uncertain; refused after; a small writer's refusals | Beside a bulk writer: its keys a second; a small writer's p99, from 39 ms |
|---|---|---|
| Nothing | 1,595; 0; 57 ms; 0 | 1,564; 139 ms |
| Credit from queues on the way up | **523; 5,740**; 60 ms; **16** | The same |
| Credit from queues of feed | 1,640; 0; 57 ms; 0 | 37,208; **1,238 ms** |
| The pacer for large requests | The same | 1,896; **260 ms** |
| Refusing in an overload | 1,631; 0; **2,025 ms**; 0 | The same |
| Light sessions first | 1,497; 0; 76 ms; **63** | The same |

Credit by node, not by keeper, was built (`d9c0f085`) and taken back. The longest waits did not fall on simulated processors.

## The backlog after a split

When `base` left `tidewater`, the longest wait was 4.4 to 5.3 s. The simulator gave 3.25 s with free processors, so the tunnel was no longer the limit. With processor costs and 400 nodes it gave 4.04 s.
Real processes at a fifth and an eighth of the load were no use: they filled four cores, and at an eighth the links' overhead filled the links.
So I used the full load on 144 simulated nodes with pooled connections and 15 cores, and traced each try of the slowest writes. Other work landed before the fourth row.

| Step, each on top of the last | Longest wait by seed, s | Uncertain |
|---|---|---|
| Before | 4.86, 4.74 | 9,243, 9,635 |
| Rules 1 and 2 | 4.66, 4.58 | 6,373, 7,338 |
| Rule 3 | 4.56, 4.47 | 6,322, 7,301 |
| A backlog starts at twice its rate, not once | 4.63, 4.32, 4.49, 4.52 | 6,193 to 7,537 |
| Rule 4, which was taken back | 4.55, 4.54, 4.34, 4.36 | 5,090 to 5,571 |

1. **A cache stays with the keeper that has its stalled writes.** After a move, a connection's next write waited for all of those, and only then began its own trip. Alone, on a less busy machine, the split went from 4.04–4.22 to 3.89–4.01 s.
2. **A retry keeps the age of its first try.** The table of failures was aged by deadlines, so one refusal of a young write emptied it, and the oldest writes of all went last. Alone this gained only 0.05 s, since compare-and-sets stayed slow.
3. **Most of a stall's backlog stays at the keeper.** No gauge sees a busy node's queues, so they took all of it, and nothing could pass there.
4. **A keeper stops one round trip after an answer is due,** and not after a second answer's time. Calm waits did not change (`0667b2ea`). But plain writes then waited for a host's long scripts, and a gap before a satellite in a thin chain cost 6.0 s. Three tests caught that, and I reverted it.

With free processors the wait is now 3.10 s. **The goal of 3 s is missed.** Reads come back only 2.9 s after the split, so a compare-and-set cannot begin sooner. On a full machine its read and its write then take 0.3 to 0.6 s each, behind its connection's other commands.

### A heal 5 s after the split

It waited 4.1 s on real processes. In the simulator the new epoch freed a site's standby, and its caches moved to that keeper with 0.2 s of writes open at the last one. Those were slow in the merge, and held their connections for up to 1.8 s.
With rule 1 for any write in an election, the wait went from 3.80 and 3.58 s to 2.56 and 2.95, and uncertain answers from about 100 to none. I did not confirm this on real processes.
The same trace shows credit for backlogs at its floor of 1 KiB/s for a second, in a merge on a link with room. That is left.

### A gap of 1.4 s before a satellite

Rule 1 was the cause here too. Of 24 seeds, 10 waited over 5 s. Keeping the holder until the retry came left 7, since keepers that lag together say so a moment apart, and caches went from one to the next. Remembering it across a move left none.
With rules 2 and 3, one seed waited 5.2 s, for an answer that took 1.7 s. Three real runs waited 4.74, 4.89 and 4.82 s.

### What failed

On 108 nodes, where the wait was 3.97 and 4.01 s:

| Attempt | Longest wait, s | Why it was not kept |
|---|---|---|
| Give up sent writes 2 s into a break, so that their retries queue earlier | 3.78, 3.92 | A break of just over 2 s would leave more in doubt |
| The same at 0.8 s | 3.93, 3.88 | The host refused retries that had waited 1.9 s, on keys that others had written since |
| A backlog starts at three times its rate | 3.89, 4.11 | With rule 3 it gained 0.14 s, but lost 0.15 s on a tunnel of 28 Mbit/s |
| New writes wait until the old ones are answered | 3.88, 3.95 | Rule 3 does more |
| A quarter of the queue at the host | 4.03, 3.97 | No gain |

Leaving a silent satellite for a radio before the search ends cut the longest of 20 moves from 1.04 to 0.95 s, which is not worth a rule.

## Storms

A storm no longer excuses a wait on a thin or long link that has room. That showed one waste: a former standby repeated its tail into a queue, and the copies starved the feed that a new host was waiting for. It also showed two gaps in the model. A burst's requests fill a link even if they are refused, and a swap to or from a satellite is a fault of its own.
Before those changes 4 of 1,200 storms failed, one of them beside a thin link. After them none of 500 other storms did. One other seed has since waited 5.7 s behind 1 Mbit/s.

## Idle traffic

In the simulator, in kbit/s each way, with no loss and with 2%:

| Nodes in each of two sites | In the first minute | After it |
|---|---|---|
| 2 | 37; 45 | 9.0; 9.5 |
| 8 | 52; 61 | **11.3; 12.4** |
