# Any keeper can build the rest of a cut parcel

**Problem.** A cut transfer resumed only by its parcel's name, and both ends dropped that parcel after a minute. A site that lacked 6 MB, with spells of 22 s at 2 Mbit/s and 65 s between them, never caught up (`merges/copy-starts-again-after-a-long-outage`). Nor could a link that came back at another keeper go on.

## Options

| Option | Verdict |
|---|---|
| Keep parcels for longer | It helps only between the same two processes, and the source must hold a parcel for each absent site. On paper. |
| Show chunks as they come, so that the store itself is the progress | The store would then show records that its frontier does not name, for a whole split. Tokens would name records that nobody in the island can serve, and no read of several keys is served in a join. Nor would it tell the next source what to leave out. On paper. |
| Order the states by their last record, and resume as a holder of the first records | It needs no new rule in the export. But a key's context differs between nodes once it has been freed, so two keepers can place one key differently and both leave it out. It also needs quantiles of an unknown spread. On paper. |
| Order the keys by a hash | Chosen. |

## The design

Each key has one of 4,096 *lots*. A parcel has its notes and history, and then its keys in stages of lots. Its header says, for each stage, "after so many chunks you have all that these records made of the first lots". The taker keeps a cut parcel while it lacks its records, and shows none of it. Its next request carries that sentence.

A source that has all the old parcel's records leaves out the states of those lots that lie within those records. It sends the rest, and whatever has changed since. The taker puts them behind its old chunks, and the whole is joined as one parcel. Nodes behind it resume by the old name.

- A stage is a quarter of all before it, so a cut wastes under a fifth of a spell, and a parcel has about 20 stages. Within one, keys keep the order of their rows, which packs best.
- The hash leaves out a key's last byte, so that numbered members stay in runs.
- A parcel of under 256 KiB has one stage, and the bytes that it had before.
- A list of survivors now marks its start, since the old chunks may end in half of one.

**What failed.** With heads and members in the same lots, a sorted set's head came in the middle of its million members. Those before it were all judged in one turn, which took 2.3 s of the import's lock. Members now have the upper half of the lots. The hash first left out two bytes, which put a hundred numbered values of 60 KB in one lot.

It first stayed a patch, since two scripts failed with its timing. One was [a fault of the row log](../bugs/row-log-began-too-late.md). In the other, `TestCollectionsShowNoHalfOfAWriteThroughCutMerges` on one build's seed 1, the host's tidier had marked a hash as done while six hidden rows stayed. That has not been seen since, and was not traced.

## Cost

One run of each on a crowded machine, so only the bytes are exact.

| `BenchmarkMerge` | Before | By lots |
|---|---|---|
| Bytes a key | 39.7 | 40.5 |
| Build; join, ns a key | 925; 1,925 | 1,088; 2,243 |

In `TestACutParcelGoesOnAfterAnyOutageThroughAnyKeeper`, a parcel crosses in spells of 25 chunks from two keepers in turn, an hour apart, with writes between them.

## Members by name

A member's join is mostly cache misses in the trees of its index. So a stage has its members in the order of their names, and one collection's lie in 128 neighbouring lots. `BenchmarkMergeOfMembers`, 300,000 members, in µs of the thread's time. One run of each, side by side on a busy machine:

| | Build: by rows; by names | Join: by rows; by names |
|---|---|---|
| A hash, added | 0.6; 1.0 | 3.4; 2.5 |
| A hash, rewritten on both sides | 0.5; 1.1 | 5.9; 4.0 |
| A sorted set, added | 0.6; 0.9 | 6.1; 4.0 |
| A sorted set, rewritten on both sides | 0.5; 0.8 | 14.2; 9.1 |

One keeper builds, and all join. A key takes 1.5, so that goal is missed. What is left of a sorted set's is the tree by score, which no order of names helps (about 30% of the four joins), the state's own join (25%), and its head's verdict (17%).

## Left

The taker's chunks are in memory or a temporary file, so its restart loses them. The notes and history are one stage, so a link whose spells cannot carry those resumes only by name.
