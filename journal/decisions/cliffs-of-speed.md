# Cliffs of speed

## The problem

Several jobs ran at under a tenth of Valkey's rate, and writes of collections at a fifth to a half. A full-size drill with every type collapsed.

**No row that was under a tenth has left that class, and the drill with every type still fails.** What paid was elsewhere: cold collections, whole reads, and watchers on caches.

## Method

The machine was crowded and has no instruction counter. So two builds ran `BenchmarkWrites` at once on one core, and its checksum showed that they logged the same bytes and stored the same.
Once one build ends, the other has the core alone, so single rows can be off by a fifth. I tuned on 128 keys of 10 members, one of 30,000 and 10,000 of 10. The figures below are for other sizes.

## What paid

| Change | Gain by itself | Cost |
|---|---|---|
| A keeper's log of changes has each key's stem | A write that a node's watchers cannot want: 340 ns to 4, for each such node | 0.5 MiB while anyone watches |
| It fetches the other changes' rows 32 at a time | A write with the same stem as a watched key: 290 ns to 90 | |
| A write leaves a cold collection packed, and a second one soon after unpacks it | Applying it: 0.39 to 0.51 times | A second way to follow a command, which a test compares with the first |
| A store follows a command's rows and head in one go | Applying: about 0.9 times | A string's takes 4% more, or 20 ns |
| A collection that hides nothing is read straight from its cells, with fewer allocations | See the last table | |
| The host reads a head once for a command and a row once for an op, and keeps its steps off the heap | Ordering: 0.8 times for a push and pop, 0.85 to 0.9 for streams, nothing sure for `HSET` | |
| Whole scores skip `strconv` | Ordering a `GEOADD`: about 0.94 times | |
| Two versions of a head are compared by their steps | Not timed. Their text was a tenth of applying, in a small drill with watchers | |
| Pins join by a table, and are read into one allocation | With 400: 390 µs to 60, and 23 to 15 | |
| Lua keeps numbers unboxed within a sum, and a loop's counter in one cell | A loop: 0.53 times the processor time. Its rate is the same, since the host's rests set that | |

µs for one command, before and after the changes to writes. Each is one run of 40,000.

| | 500 keys of 40: order | Apply | 3 of 100,000: order | Apply | 40,000 of 5: order | Apply |
|---|---|---|---|---|---|---|
| `SET` | 1.2 to 1.2 | 0.5 to 0.6 | 1.3 to 1.3 | 0.6 to 0.6 | 0.9 to 0.9 | 0.5 to 0.6 |
| `HSET` | 8.3 to 8.2 | 8.3 to 7.5 | 7.1 to 4.9 | 6.8 to 4.9 | 6.5 to 6.5 | 14.2 to 7.2 |
| `HINCRBY` | 6.4 to 6.3 | 6.0 to 5.4 | 7.4 to 5.7 | 7.4 to 5.7 | 8.1 to 7.3 | 17.2 to 8.4 |
| `SADD` | 5.0 to 4.6 | 4.6 to 4.2 | 5.6 to 5.6 | 5.7 to 5.8 | 6.2 to 5.6 | 14.2 to 6.1 |
| `ZADD` | 5.5 to 4.9 | 5.3 to 5.0 | 6.3 to 5.2 | 8.0 to 8.2 | 6.4 to 6.2 | 14.6 to 6.8 |
| `GEOADD` | 5.4 to 4.8 | 5.9 to 5.5 | 8.7 to 7.6 | 12.6 to 12.7 | 7.9 to 6.7 | 17.8 to 7.0 |
| `RPUSH` and `LPOP` | 28.8 to 23.3 | 14.0 to 12.9 | 23.0 to 18.6 | 14.3 to 11.6 | 37.7 to 31.9 | 24.0 to 23.0 |
| `XADD` | 7.0 to 6.4 | 6.1 to 5.3 | 6.7 to 6.0 | 5.3 to 4.6 | 8.3 to 7.1 | 6.9 to 5.8 |
| `XADD MAXLEN` | 11.7 to 10.0 | 7.3 to 6.5 | 12.0 to 10.6 | 7.3 to 6.9 | 11.7 to 10.5 | 7.3 to 6.9 |

The host's processor µs on real nodes, in three alternating runs with 7,000 members:

| | Before | After |
|---|---|---|
| `HGETALL` of 1,000 | 448, 532, 621 | 169, 194, 252 |
| `HGETALL` of 10 | 22, 19, 18 | 16, 13, 18 |
| `HGET` | 3.4, 3.8, 3.6 | 2.5, 3.1, 3.1 |
| `LRANGE` of 10 | 8.7, 12.0, 11.4 | 6.5, 5.5, 8.4 |
| `XRANGE` of 100 | 143, 159, 166 | 111, 107, 104 |
| `RPUSH` and `LPOP` | 163, 157, 171 | 128, 134, 136 |
| `HINCRBY` | 34, 38, 38 | 32, 34, 37 |
| `HSET` | 26, 31, 32 | 30, 26, 31 |
| `XADD` | 32, 36, 33 | 34, 32, 33 |

So a write to one warm collection is no faster on a real host. Its profile is flat: reading heads is 14% of ordering and applying, writing them 16%, allocation 15%, and no function has over 5% by itself.

## The drill with every type

I had expected the writes of collections to be the load. In one run of `--random 303 --full --types`, following collections was about 4% of the keepers' time in calm. **22% went to listing changes.**
A blocked `XREAD` on a cache is a watch, and each such cache had its keeper look at the row of every write. No small copy shows that, since it grows with nodes times writes.

In its splits, reading and joining pins took a tenth of the keepers' time. By the code, a counter that all nodes write gathers one for each node with an uncertain write. Each record still carries them all, and `State.Size` does not count them, so they do not make a [large counter](busy-counters.md).

That run's load generator and emulator took 8 cores, and from 33 s its syncs took 5 to 13 s. Every answer was right.

A second run had the stems and the faster pins, others' changes too, and a sound disk. **It failed as well,** on a machine that was still short of processors.

| | First | Second |
|---|---|---|
| Listing changes, of the keepers' time in calm | 22% | 1.6% |
| The keepers' cores in calm | 10.9 | 9.6 |
| Writes saved, of 2.94 million | 0.98 million | 1.20 million |
| Reads refused | 48% | 10% |
| The longest wait | 15.0 s | 15.7 s |
| Last change after the load was quiet | 37 s | 37 s |

In the second, the busiest link carried 87 Mbit/s and a keeper wrote up to 1.1 GiB, while a few thousand writes a second were saved. So I suspect the size of records: the claims and pins of the counters that every node's transactions write.
Those go into each record, since only a lone increment waits for its batch's end. I did not measure that, nor find what changes for 37 s. Next, count the feed's bytes by key.

## What did not pay, or was left

| Trial or row | Result |
|---|---|
| [A short cut in `Head.Since` for a head with one life](cliffs-of-speed-since.patch) | Applying 3% less. Not worth a second statement of the fates |
| Logging a hot head once in a batch | Not built. Subscribers would lose a notice for each write |
| `STRLEN` on a cache without the value | Not built. The cache could not remember the state, so it would raise its floor, and then refuse other keys if that keeper crashed in a split |
| `EXPIRE` without the value | Not built. It changes the join. The host's time is 29% the log and 19% the links |
| Keeping an HTTP request's socket pair | Not built. It is a quarter of the time, and the session must be new anyway |
| Letting reads ride with a pipeline's writes at once | Not built. An earlier ride [lost a write](second-reading-of-0.5.md) |
| A search for costs that grow with a collection | 68 jobs on 1,000 and on 50,000 members. None took over 3.6 times as long, and that one lists the consumers, of which there were more |
