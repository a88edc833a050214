# The host's ceiling

## The problem

The host's one loop orders every write. The goals were twice Valkey's pipelined saved writes, then a million a second, and collections as fast as Valkey's.
On twelve machines the mesh had stopped near 55,000 writes a second, with that loop at 0.8 of a core. A backlog after a split drains only as fast as the ceiling is above the load.

**All three goals are missed, and keys are not sharded.** A write takes the host a third less processor time, and its loop a sixth less.

## Where a write's time goes

Pipelined `SET`s of 64 bytes over a million keys, at the host of a pair, by `perf`. One run of each build, on five cores of a crowded machine.

| Stage | On the loop? | Before, ns | After | Floor | The floor is |
|---|---|---|---|---|---|
| App port | No, but one machine's writers take turns | 4,770 | 2,890 | 300 | A read's system call for 32, and parsing |
| Request | Yes | 690 | 610 | 50 | One copy |
| Order | Yes | 1,970 | 1,600 | 200 | One lookup |
| Record | Yes | 240 | 190 | 50 | One copy |
| Standby and feed | Yes | 440 | 380 | 200 | Sealing and sending one copy |
| Log | No | 540 | 490 | 100 | A copy, and a sync for 400 |
| Apply | Yes | 1,510 | 1,250 | 250 | One lookup and one copy |
| Reply | A third | 840 | 830 | 400 | A send's system call for 32 |
| Collector | No | 1,080 | 280 | 0 | |
| **The loop** | | **5,220** | **4,400** | **750** | |
| The process | | 14,040 | 10,220 | 1,550 | Valkey takes 3,500 to 4,000 |

The lookup's floor was measured (`BenchmarkGet`, 203 ns), and the system calls' come from this profile. The others are estimates.
One loop at its floor would pass a million. No function has over 7% of the loop's time, so it is the general path that costs: it decodes a state, runs the op on it, and encodes it, and the store then does the same.

On an idle 32-core machine, three runs of each in turn, with a million keys:

| | Before | After | The better Valkey |
|---|---|---|---|
| Saved writes/s at the host, 32 deep, thousands | 170; 117; 177 | 169; 192; 209 | 209; 221; 221 |
| The same at a third node | 151; 149; 169 | 171; 197; 198 | |
| The host's processor µs for each | 15.4; 17.0; 15.2 | 11.5; 10.4; 10.4 | 3.5; 4.0; 3.6 with one thread |
| Unpipelined at the host, thousands | 38; 36; 45 | 39; 42; 51 | 33; 48; 52 |
| The host's peak, MiB | 220 | 247 to 250 | 157 to 163 |

"After" has all that had landed by then, not only these changes. The second run before had 6 s stolen.

## What paid

| Change | Gain by itself | Cost |
|---|---|---|
| A state has four words, and ranks stop comparing at the first difference | Ordering a `SET` 10% less, and applying it 27%, on every keeper | One more pointer to follow |
| A head takes one allocation to read, a key's ended lives share theirs, and searches among them halve | See below | None found |
| The app port fetches 32 keys' sizes at once | 11% of the process fell to 5% | |
| Rivals keep their large values apart from their maps | 11% of the process fell to 6% | |
| More headroom while collections come within 100 ms | The collector fell from 7.7% to 2.8% | Up to 48 MiB, on a node that makes over 80 MB of garbage a second |
| No samples of allocations without `--pprof` | 0.5% of the main job's nodes, by its profile | |

**The first was found by `perf annotate`.** Functions of three lines had 1 to 3% each, all on one instruction. Go keeps a value of up to four words in registers. It spills a larger one word by word, and then copies it 16 bytes at a time, which stalls. A state had two slices.

`BenchmarkWrites` gives the processor time of one command. Both builds ran at once on one core, so that they met the same noise. Runs that took turns differed by up to 2.5 times, and so did wall times. These have the first two changes.

| µs | Order | Apply | Allocations |
|---|---|---|---|
| `SET` | 2.4 to 2.0 | 1.3 to 1.0 | 0 |
| `INCR` | 2.6 to 2.3 | 1.6 to 1.3 | 0 |
| A limiter with 2 ended lives | 10.3 to 6.5 | 10.0 to 5.7 | 14 to 6 |
| With 20 | 57 to 24 | 65 to 28 | 64 to 6 |
| `HSET` | 15.6 to 10.4 | 13.3 to 9.4 | 28 to 15 |
| `HSET` of 10 | 58 to 45 | 49 to 37 | 43 to 29 |
| A hash limiter with 2 ended lives | 31 to 19 | 29 to 22 | 69 to 34 |
| With 20 | 110 to 67 | 101 to 89 | 270 to 93 |
| `ZADD` | 10.5 to 7.8 | 11.2 to 8.3 | 23 to 13 |
| `ZADD` and `ZPOPMIN` | 37 to 26 | 20 to 14 | 93 to 60 |
| `XADD` | 17.5 to 12.3 | 12.6 to 9.4 | 36 to 23 |
| `XADD MAXLEN ~` | 25 to 19 | 15 to 12 | 49 to 36 |

I had expected the square of the ended lives to matter. At 20 it did not: the cost was in step with them, and mostly allocation. **It still is in step with them,** because each entry names every ended life, at 34 bytes for a string's and 65 for a hash's.
A few loops over all pairs remain, such as those over a hash's tokens and removals. Only an entry that can leave a sibling unnamed would end that, and that is a change to the join.

## Many cores

| Option | Measured | Verdict |
|---|---|---|
| [Sixteen stores and sequencers](the-hosts-ceiling-shards.patch) | An earlier prototype, with no sockets, log or merges: 1.2 to 1.5 million a second on six cores | Not built. Row numbers, the sorted runs, the log of changes, snapshots and the checkpoint's image each span the one store. So do the sequencer's waiters, turns and receipts, and a pipeline's request spans shards |
| Threads look up and run plain ops, and the loop checks and commits them | On paper: 25% of the loop can leave, and about 5% comes back as states that cross cores | Not built. It does nothing for collections |
| [Apply on another thread, with the store's lock taken first](the-hosts-ceiling-apply-apart.patch) | Thousands a second, in turn, with logs in memory: 179, 225, 206, 210, 171 without; 266, 252, 222, 177, 221 with | Kept off. What takes no lock would lag behind the loop: the floor, the horizon, the hints of deadlines and watches. The simulator cannot see that, and a late thread would hold up every reader |
| [Send on another thread](the-hosts-ceiling-porter.patch) | A pass with 154 packets for 11 sites: 1.55 ms to 1.14. Three nodes on an idle machine: 169, 192, 209 without; 176, 193, 233 with an earlier rule. On five cores: 173, 170, 182, 167 without; 169, 176, 169, 130 with | Kept off until a mesh of many sites shows a gain. `go run ./test/bench/peers -sites 11` is for that |

The sending thread woke 0.13 ms late as a rule, and 1.6 ms late one time in ten. My first rule rested it whenever it was late, and so it hardly ever ran. The patch uses it while the process fills a core.

Ordering and applying are two thirds of the loop. So even with both gone it would stop near 700,000, and the app port near 350,000 for one machine's writers. Twice Valkey needs the shards, the request and the port together.

## What did not pay

| Trial | Result |
|---|---|
| A profile-guided build | Within 10% either way |
| [Varints by the word, no second decoding of a row, sparser chains of pending states](the-hosts-ceiling-no-gain.patch) | 0.85 to 1.18 times, over 24 figures |
| More batches in a Step | 0.99 times |
| 2 MiB of requests on their way, not 512 KiB | 1.13 times through a third node, and with more batches 0.98 to 1.12 at the host. Left, since that bound also decides how many writes a split leaves uncertain |

## The worst rows

`go run ./test/bench/peers -features` lists them. These are shares of Valkey's rate at the host, from one run on five crowded cores with 30,000 members. The figures before are from an earlier program, so only their size counts.

| Row | Before | After | How |
|---|---|---|---|
| `XPENDING` | Under 0.001 | 0.65 | The index has deliveries by their consumers too. That takes about 100 bytes more for each |
| `KEYS` beside deleted keys | 0.002 | Over 1 | A keeper passes over them by a bit. That still takes a few ns for each, and a cache still fetches them |
| `STRLEN` of 60 KB | 0.08 | 1.2 | No copy. On a cache it is 0.006, since that fetches the value |
| `EXPIRE` or `SETRANGE` of 60 KB | 0.03 | 0.04 to 0.05 | Left. The record has the whole value, and the time is in links and the log |
| HTTP `GET` | 0.09 | 0.09 | Left. Opening and closing its session is about half. To keep one for a connection, its token must not pass from one user of a proxy to the next |
| `EVAL_RO` | 0.11 | 0.14 | Left. On the app's node it could be 2 s stale, which it now never is. Nor can a read fetch ahead the members that a script will ask for |
