# Streams: an ID that stands for a set

**Problem.** The north adds 110 and 130, and the south 115. A reader keeps only the last ID that it got. At 130 it misses 115 after the merge, and at 115 it misses 110.

## Late entries

No order with one ID for each entry serves both readers: 115 must follow 130, and 110 must follow 115. All but the last of these were reasoned out, and not built.

| Option | Verdict |
|---|---|
| A new command with a token | Stock clients would still miss entries. |
| The connection remembers what it has given | A pool gives one connection to two readers. Both ask with 115, and only one has had 110. A reader that connects each time would loop. |
| Own IDs, and then a made-up entry that carries the place | An app that expects its fields breaks, and `COUNT 1` cannot work. |
| Own IDs, but for the last of a reply | A reader that stops in the middle of replies can loop. |
| The host adds each late entry again | It writes the backlog twice, and its own side's readers get it twice. |
| Second IDs, worked out from a few rows | Chosen. |

A *run* is entries that one log has added in a row. An ID has its run's tag and a number. A run names the ends of those before it, so any ID stands for a set. After a merge the host starts a run that follows both sides. For each side it writes one row for each run that this side has missed, and that row lends its time and tag to those entries. A merge of two runs costs four rows, however many entries it brings.

The price: `XREAD` gives one side's entries under other IDs than `XRANGE` does, even to a reader that starts later. Groups keep a place in each run, so they need no second IDs.

A tag has 34 random bits. Two islands' IDs are equal only if those, the millisecond and the number all are.

## The rest

- **Rows.** All of it is rows of a [collection](collections.md), so `DEL`, expiry, backups and freeing needed no change. One rule was added to the join: in a stream a delete wins, or else the greater value, and no loser is listed. Marks of progress beat a delete.
- **Gaps.** In a merge, new entries come ahead of the backlog. Tying the head to every write would have refused all reads through a cut merge. A reader now passes a gap in the numbers only if the copy has that log's records, and enters a run only if it has all before it.
- **Forgetting.** A run whose whole past is trimmed loses its rows, at the first merge or new run after the floor has passed that trim. After 300 splits a capped stream has at most 50.
- **Blocking** is a watcher and a retry, so it works the same on a cache.

## Wrong guesses

- A consumer that finds nothing still writes when it was seen, which woke the others. At first that write came once a second at most. Idle consumers with a timeout would still have cost the square of their number. Such writes now wake nobody, and the threshold went.
- Runs were first forgotten as soon as they were empty. History 3,675 gave a copy that step without the trim before it, and a reader got an entry twice. The first 1,500 histories and 150 storms had missed it.
- A reader went back to the first entry only if its own run was spent. It could also walk into one, and stayed there for good.
- A host went on with a run that another island's `DEL` had hidden, and used its numbers again. One history of 32,000 showed that.
- The log of changes had four bits for an event. The new events overflowed into the row's number, and a blocked consumer never woke.
- `ATOLL.ONCE` checked the size of its note only for several ops. `SPOP` of 120 KB under an ID ended `UNCERTAIN`, with a note larger than a record may be. That was there before streams.

## Checks

| Check | Result |
|---|---|
| Random commands beside Valkey 9.1, also in transactions and scripts | The same, but for the second half of IDs, times, the radix tree, `entries-read` and `lag`, which are left out. With `+`, Valkey gives nothing once the newest entry is deleted; Atoll gives the last that is left |
| 32,000 histories of three hosts, seven readers and a group, with trims, `DEL` and stray batches | No entry missed, and none twice by a reader that stays in its island. Each of five rules, taken out, failed it by seed 140 |
| After the last fix: 75 storms with streams, and cut merges | No failure |

## Measured

The machine's load was near 100 on 32 cores, so only ratios mean much. A host's whole work on one `XADD`, in µs, from one run each. `HSET` took 7.9.

| | From 100 entries, alone | In batches of 32 | From 1.1 million, alone | In batches of 32 |
|---|---|---|---|---|
| At first, on a clone of the index | 30.6 | 13.2 | 40.8 | 14.9 |
| The host remembers the last ID | 8.9 | 7.1 | 10.3 | 9.6 |
| `MAXLEN ~`, which trimmed every 64th time (now every 32nd) | 10.9 | 9.9 | 18.5 | 14.3 |
| Exact `MAXLEN`, which still clones | 41.9 | 15.5 | 58.0 | 22.0 |

An entry of 14 bytes takes 228 in memory. At the app port, by Valgrind, a plain `GET` went from 2,777 to 2,785 instructions, and a `SET` from 17,824 to 17,861.

Thousands of commands a second, from 50 clients with 16 in a pipeline, in three alternating runs. Three keepers, a cache, Valkey and the client shared three cores. Valkey synced each write to one disk, and Atoll to three.

| Command | Keeper | Cache | Valkey |
|---|---|---|---|
| `SET` | 48–60 | 43–47 | 138–149 |
| `XADD`, a new stream | 30–36 | 26–32 | 130–149 |
| `XADD`, a million entries | 28–33 | 25–33 | 117–178 |
| `XADD MAXLEN ~ 1000` | 19–23 | 18–23 | 138–168 |
| `XRANGE` of 10 | 71–76 | 63–72 | 137–154 |
| `XREAD` of 10 | 52–60 | 50–61 | 103–136 |
| `XREADGROUP` of 10 | 2.6–3.0 | 2.4–2.7 | 19–26 |

From an `XADD` to its blocked reader took 3.5 ms on a keeper, 2.7 on a cache and 0.6 in Valkey, at the median. The four nodes used 5.4% of a core with 900 blocked readers, and 5.0–5.3% with none.

## Left

- A group's read, `$` and `XINFO` take time for each run that is not forgotten: a few for each split.
- Every blocked consumer asks the host when an entry comes.
- A summary of pending entries looks at each.
- The drill's load has no streams, and Valkey's own tests were not run. Those that choose whole IDs cannot pass.
