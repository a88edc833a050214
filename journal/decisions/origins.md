# An origin is a baton that the standby hands on

**Problem.** Every origin stays for ever in frontiers, in tokens and in each key that it wrote: about 4 bytes
a write on the wire for each, and 11 in a token. The baseline makes one per epoch, and 5,000 splits and merges
are about 14,000 epochs.

**Options.**

| | Why not, or how it did |
|---|---|
| One origin per run of a host (the design) | Not possible once the standby decides where a log ends; and 500 restarts are still 500 origins |
| A graph of origins, like commits, so contexts name only heads | Bounds contexts, but not counters: folding tallies is safe only if folds form a chain, which needs agreement |
| Hand the origin on; other islands' go back in the opening (`24ad2a5`) | 53 origins after 200 splits. A merge is often two openings in a row, and the first was missed |
| Hand it on; the standby returns it over its link to its host (`541aa77`) | 6 origins after 200 splits |

**Chosen: the last.** The right to append exists once and only in memory, so an old disk cannot reuse a dot.
It is lost when its holder dies, or when a standby dies with it. [The older figures](figures-of-older-releases.md#age) have the long run.

## A long life

`TestLongLifeFigures` has five sites of simulated nodes, one node that is away throughout, and a crash of a random node for each 26 drops. A year of the brief's life is 26,000 drops, which would take about five hours, so it was not run.

| | 26 drops | 520 drops, 20 crashes | Once the node is back |
|---|---|---|---|
| Origins | 5 | 15 | 15 |
| Token | 64 B | 175 B | 175 B |
| A busy counter's state | 83 B | 229 B | 229 B |
| Store | 62 KiB | 1,028 KiB | 62 KiB |

The goal was 1.2 times a new mesh's after a year, so it is missed within a week. Before [two leaks](../bugs/a-handover-lost-a-log.md) were both mended, it had 26 origins after 416 drops, and now has 13. With ten nodes, most crashes hit a holder of a baton. With 400, few do. The store grows by the markers of named keys, and probably by the rows of a stream's spent runs, which both wait for the floor.

Two ways to end the growth were weighed on paper, and neither was built:

| Option | What stands in the way |
|---|---|
| Retire closed origins | Frontiers, contexts, tallies, heads and runs each need a rule, and all need the floor, which stands still while a node is away. |
| Use a dead log again | It bounds all of those at once. A host logs that it recalls a log at its last record, and may go on once each node has been heard with that, or was never told of that record: the [rule for a life](when-a-life-may-go.md). But a written-off site that holds the baton, or an old disk with a tail, would fork the log, and nothing would notice. It needs a model with both first. |

Still weak: a key written by n origins carries n entries on the wire. The design's "leave out what the receiver
already holds" is not built.
