# What a merged key costs

**Problem.** `tidewater`'s largest merge is readable everywhere after 20 to 23 s, against a goal of 8. All 36 keepers import the same parcel on a full machine.

## Where the time goes

`BenchmarkMerge` has two sides of 2 million keys, and a parcel of 341,000 keys at 40 bytes each. In ns a key, from four pairs of runs on a shared machine:

| Stage | Before | After |
|---|---|---|
| Build, once | 514, 516, 526, 845 | Not changed |
| Check, on each keeper | 166, 167, 172, 274 | Not changed |
| Join, on each keeper | 1,051; 1,073; 1,270; 1,460 | 833, 886, 896, 924 |

The run with 1,460 was disturbed in all its stages. Beside a drill the same code took 1,047, 335 and 1,939.
A join's floor is about 400 ns, by estimate: it decodes the key (170), decodes and encodes its cell, and has three overlapped cache misses.
So on a full machine 36 imports take about 25 processor seconds. To end in 8 s they would need over four spare cores, and the pace gives each a sixteenth of a core until its deadline of 19 s is near.
That is the likely reason why merges of different sizes all take 19 to 20 s. The pace was not changed.

## Changes

| Option | Result |
|---|---|
| A forked key with only sets, deletes and plain increments gives its value without a sorted copy of its siblings. The store joins in memory that it uses again | Chosen: the join takes about 16% less. The two were not timed apart. In a profile they were 17% and 9% of it |
| Also decode a chunk 64 entries at a time, to stay in the nearest cache | No gain: the check took 181 and 314 ns, against 177 and 271. It also decodes under the loop's lock |
| No check before the join | Not built. It would save a sixth, but a malformed chunk would be found with half the parcel shown |

The change was not timed in a drill, so both goals stay missed.

## A merge that halves the writes, on five cores

Two drills of the code before had `tidewater`'s keys and writes, four sites, and a split of 35 s. Both overloaded their cores, and broke the 5 s promise. No answer was wrong.

| Keepers | Saved writes a second, from 3 s after the heal | The host had its parcel after | Readable after |
|---|---|---|---|
| 16 | 12,000 to 17,000 | 13.6 s | 37 s |
| 8 | 16,000 to 22,000 | 5.6 s | 19 s |

- **Imports did not start the fall.** It began before any keeper had its parcel. A heal also doubles each keeper's feed, and no calm run showed that these cores carry the whole of it.
- **Questions were a small part** of the host's work: setting requests aside took 6 to 8% of its process, with 16 keepers.
- With 8 keepers, the host's side kept a p99 of 0.8 s. The other side's keepers left the feed within 4 s of the heal, while the parcels crossed, and that side's p99 was 11 to 12 s. Its link of 100 Mbit/s was later judged to carry 8.

## What caps the writes

Five more runs of the 8 keepers logged the host's passes and queues each second. They have the cheaper join, and were stopped before their answers were checked.
On five cores the first saved 29,000 to 31,000 a second throughout. The machine's speed varies too much to credit the join with that. The others had three cores, in this order:

| Batches in one pass | Saved a second, from 3 s after the heal | What held them |
|---|---|---|
| At most 3 | 23,500 to 25,900 | The host's inbox |
| One for each 5 ms since the last pass, from 3 to 8 | 24,200 to 26,800 | The host's inbox |
| At most 3 | 12,700 to 19,300 | The inbox, and half the reads stopped too |
| Up to 8 | 16,300 to 20,900 | Half the reads stopped; the inbox was mostly empty |

There are two caps, and neither is lifted.

- **The host's share of a processor.** Its loop falls to 17 to 45 passes a second, of up to about 1,000 writes each, and requests wait up to 0.6 s in its inbox. **Wrong guess:** that the three batches a pass were the limit. With eight, passes fell to as few as 7 a second, and the rate hardly moved. So that is not in the product.
- **A side that leaves the feed,** as above. Its keepers then serve through others, and about half the load is refused while the host has room. Why a link with spare capacity fell behind was not traced. It may be what halved `ocean`'s writes, where 21 keepers left the feed.
