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

Still weak: a key written by n origins carries n entries on the wire. The design's "leave out what the receiver
already holds" is not built.
