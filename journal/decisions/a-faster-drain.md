# A faster drain

**Problem.** When the host's site leaves `tidewater`, the next epoch opens after 2.55 s, but the longest wait was 4.4 to 5.8 s. The goal was 3.0 s. **It is missed:** the wait is now 3.7 s on a quiet machine, and still 4.8 to 5.0 s on one that loses cores to other tenants.

**Method.** [A throwaway patch](a-faster-drain-trace.patch), on a3f677eb6, logs each keeper's queue, each busy link and the host ten times a second. It also has the variants below, and takes the next one at each split. *Full* is 400 processes on a borrowed machine of 32 cores, where `base` leaves again and again. *Small* is 37 to 43 processes on five cores, with a site behind a tunnel.

## Where the time went

Full, four splits: 4.75, 4.58, 5.00 and 4.73 s. Most of the last nodes were at `camp` in three, and at `weir` in one.

| After the opening | What happened |
|---|---|
| 0 to 2.8 s | **A far keeper was bound by its flight.** `camp` had 1,950 writes on their way, and answers took 0.5 s. So it sent 1.4 times what came, while near sites sent 3 times. The host did 35,000 to 40,000 a second, and its inbox was mostly empty |
| 0.15 to 0.5 s | Keepers could read again after 0.2 s, and caches after 0.5. A cache waited for other sites' accounts, which its site's top node held back for 250 ms |
| 0.5 to 0.8 s | A second of held reads reached each hot keeper, which then made 2 to 6 passes in 100 ms. **One of them was the new standby,** so the host's syncs took up to 180 ms |
| Once in four | Answers from before the break came round by the new tree, a second late. `camp` took that for its answer time, and so had 285 writes on their way for half a second |
| 1.4 to 2.2 s | Retries ran out of time a second time. Those made the waits of over 4.2 s |

**Wrong guesses.** The tunnel was not the limit: it was ready for 58 Mbit/s by the fourth split, which was as slow as the first. Nor were floors, which end before the opening. The simulator showed the flight, but made it look harmless, since its drain is bound by processors.

## What was kept

| Change | Measured on | Before | After |
|---|---|---|---|
| Caches leave the keeper that will be the standby, while they wait for the split to be real | Small, longest wait, s | 3.49, 3.34, 3.24, 3.18, 3.20 | 3.26, 3.26, 3.16, 3.11, 3.14 |
| | Small, refusals | 3,816 to 4,291 | 2,963 to 3,403 |
| | Small, where the hot keeper becomes the host, s | 3.46, 3.42 | 3.35, **3.52** |
| That, and no answer is timed that comes with no host | Full, s | 4.09, 4.54 | 4.46, 4.00: **no clear gain** |
| On top of those, a split's flight is three answers' time, up to 1.3 s | Full, s | 4.46, 4.00 | 3.78, 4.03, and 4.54 with 4.8 cores stolen |
| | Small, where the host's site is the limit, s | 3.87, 3.81 | **4.05, 4.16** |
| Leaves get the accounts as soon as their top node has all | Simulator, a leaf's read after its keeper's, ms | 200 | 6 |
| [An invitation waits for no host that has joined](../bugs/an-invitation-waited-for-its-own-island.md) | A test | 1 s more in some heals | |
| A limit on writes ends with the parent that gave it | Small, the host's crash, s | 0.66, 0.95, 0.68, 0.68 | 0.68, 0.69, 0.69, 0.61 |

The last is from one trace: the link to a dead host looked full, and its limit of 24 kB/s lasted 0.2 s into the next epoch. The simulator does not show it.

Only the first nine splits of that Full run count. From the tenth on, the machine's syncs took 0.3 to 1.2 s, and every variant waited up to 13 s. The variant there also counted the oldest write's wait as an answer's time, and applied in merges. What landed does neither.

With the larger flight `camp` sent 2.6 times what came, the host did 52,000 a second, and the tunnel was full for half of the drain. So little is left to gain without fewer bytes or more processors.

## All together

One Full run each, of the same four splits, on different machines. The second also has the day's other work, which makes keepers, caches and the bench cheaper. So the gain is not all from these changes.

| | Before | After |
|---|---|---|
| Longest wait, s | 4.75, 4.58, 5.00, 4.73 | **5.03, 4.83,** 3.70, 3.75 |
| Cores stolen meanwhile | 0.7, 0.2, 0.2, 1.9 | 8.6, 2.1, 0.0, 0.1 |
| The heal after it, s | 1.98, 2.24, 4.05, 1.75 | 2.11, 0.97, 1.03, 1.40 |
| Refusals; uncertain answers, in all | 139,242; 19,667 | 115,223; 18,905 |

**The second run broke the 5 s,** at its first split. Its 4.83 s was again a retry at `camp` that was refused a second time. That run had no trace.

## What was not kept

| Option | Result |
|---|---|
| No flight at all, and a shorter turn for reads | Full: 5.18 and 4.39 s. A compare-and-set's second trip then waits behind everything |
| Refuse the whole backlog in order of age just before the opening, so that retries come in order | With a tight tunnel in the simulator, 3.6 s against 4.0. Full: 4.36 and 4.06 s, with 50,000 refusals against 23,000. On 400 simulated nodes the 1,000th longest wait falls by 0.5 s, and the longest hardly |
| Warm the path during the patience | An upper bound: links that knew their capacity gained 0.2, 0.1 and 0 s on ever tighter tunnels. Not built |
| [The last keeper hands back the writes that it has not sent](a-faster-drain-handback.patch), so that the new host's site does not queue twice | Small: 3.19 and 3.31 s against 3.43 and 3.40, with 10 to 18% more refusals. That site is not the last in Full, and it would let a write go to a second keeper. The patch has no tests |
| Carry the backlog towards the next host during the patience | Not built. Requests are not the limit. The feed and the applying are, and those need a tentative epoch on every keeper |

## Refusals and uncertain answers

Neither goal can be met while a command is answered in 2.5 s and a side waits 2.45 s.

| At that split | Count | Cause |
|---|---|---|
| Uncertain | 3,800 to 6,400 | Writes on their way at the break: an answer's time and 35 ms. Up to a few hundred more are sent late in the drain |
| Refused before the opening | About 11,000, by their rate | The first half second's writes run out of time |
| Refused in the drain | 11,000 to 17,000 | Retries take their connections' younger writes along, and the oldest held writes run out of time meanwhile |

The changes took refusals from 28,000 to 23,000, and uncertain answers not at all. A gateway could refuse the requests that reach it after its feed has stopped. By the round trips, that is a quarter of them. The rest need [a rerun](a-split-that-apps-hardly-notice.md#running-a-write-in-doubt-again-not-built).

## Heals

They miss the goal of 0.8 s. In the traced run the election takes 0.3 to 0.5 s. A keeper then sends nothing for 0.3 to 0.9 s, until its last epoch's writes are answered. Only their lanes need wait for that; I did not build it. After that, answers take 0.6 s on the full machine.

## Opening a folder

**It is no faster.** `field/site-restart` held at full size on 32 cores, in one run: the keepers opened their folders in 1.8 s, and the longest wait at the restart was 2.2 s. The 7 to 10 s were on eight crowded cores.

| 2 million keys, on a busy core | Checkpoint | And 2.4 million logged writes |
|---|---|---|
| In all, s | 1.64 | 4.31 |
| Reading and checksums | 0.15 | 0.6 |
| Decoding | 0.25 | 0.45 |
| Joins | 1.2 | 3.0 |
| Of those: encoding; fingerprints; waits for memory | 0.25; 0.17; 0.09 | 0.52; 0.41; 0.43 |

By that profile, a second thread for reading and decoding would give 1.4 times, and taking cells as they are 8%. Several times needs joins on several cores, and so a store in shards.
