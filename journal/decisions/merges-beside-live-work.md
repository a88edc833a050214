# A merge takes what live work leaves

**Problem.** With cheaper nodes, and only the host asking for states, `tidewater`'s first heal waited under 2 s. Its last heal still waited 6.7, 10.5 and 14.5 s in three runs.
There three islands meet, and the host is also its site's relay.

All runs here are single ones, on 400 real processes, with low-priority jobs on the idle cores.

## What it was

**Wrong guess:** the new link between the sides starts at a low rate, and holds up the writes behind it. With processors to spare, the simulator merged the same islands with a longest wait of 0.6 s, and no link had a queue.

A line from each keeper for every slow pass showed the host's passes taking 100 to 170 ms. Its loop got 0.39 of a core. No import had begun. In those 6 s, over all keepers:

| Work | Cores | Cause | Change |
|---|---|---|---|
| Lists of changed keys | 2.1 | Each decoded all 2 million states, with a cache miss for each. A keeper makes one for any neighbour that asks | A mark also records what the states had seen, so old rows are skipped unread. The others' cells are fetched 32 at a time, for parcels too |
| Receipts; the collector | 0.4; 1.0 | A request that ran out of order copied its sender's whole line of numbers, on every keeper. Each refusal adds a gap to that line, so **refusals made every later write dearer** | The line changes in place. The collector's headroom for pointers is doubled |
| Finding the way to a holder | 0.35 | It was done anew in each pass | It is kept for 10 ms |

A list of 200,000 keys among 2 million now takes 78 and 79 ms, against 267 and 321, and one of 300 keys 35 and 39 ms, against 196 and 197. Keeping it ready during the split would save only that, and would cost every write something, so it is not built.
A large merge no longer waits 1 s before it asks for the list, and the pieces double while each comes within 150 ms.

## Pacing

One measure now paces imports, checkpoints and parcels: how long the loop's passes take, with their wait for a processor. Under 3 ms nothing waits. Beyond that a job sleeps in proportion, an import for at most three times as long as it works.
A parcel then takes up to 6 s from each node, unless it is going towards the host. This replaces the checkpoint's two fixed paces, and its guess at crowding from the loop's rests.

| Build | Last heal: longest wait; readable, s | First heal |
|---|---|---|
| Before | 10.5; 11.4 and 6.7; 9.7 and 14.5; 13.5 | 1.7; 9.2 |
| The three changes above | 4.5; 7.2 | not run |
| Pacing too, and a host that allocates less | 2.4; 8.2 | 1.6; 13.8 |

The three changes were not run apart. The first heals differ: the later one had a 50 Mbit/s tunnel in place of one radio, and 11% fewer keys.

### Pacing by itself

`storm` on an idle 32-core machine, alternately, `80e0d557` against `75b434a7`. The host of the first pair was disturbed, most of all in the run with no pacing.

| | No pacing | Pacing |
|---|---|---|
| Longest wait at the heal, s | 12.4, 1.1, 2.0 | 3.1, 2.2, 1.5 |
| Calm p99, which has the merge's tail, ms | 2,992, 1,040, 930 | 685, 304, 324 |
| Readable everywhere, s | 20.3, 9.0, 10.2 | 17.5, 11.5, 13.1 |

So it cuts the waits during the imports to a third, and makes the merge about 3 s longer. It does nothing for the longest wait, which comes in the first 2 s: two elections, and then a question for a third of all writes until the list has come.
The goals of 1 s and 8 s are both missed. The next costs are the import, about 0.8 processor seconds on each of 36 keepers at once, and a host that also relays for its site.
