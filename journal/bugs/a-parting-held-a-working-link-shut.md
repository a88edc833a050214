# A parting held a working link to another site shut

**Found by** a sweep of new simulator seeds: 410601774, at b3027a9.

**How it showed.** A split cut through two sites. One half of site a had working links to one half of site b, which were still held shut for the radio's earlier breaks. It parted from a node in its own site's other half,
and so kept those links shut for 3 s more. Both halves elected a host, and served without writes that were saved 6.3 s before, within their reach.

**Cause.** `heldUntil` spares a link that has worked since before the view lost its node, but not in any view that is parting, whichever path that side has given up.

**Fix.** Only a parting from the link's own site holds it.

**Test.** `TestAPartingHoldsNoWorkingLinkToAnotherSite`. With the fix the seed passes on its own commit: the halves join 0.2 s after the view's loss, under one host.

**Cost.** None was seen.

## Three long waits of the same sweep, which are not fixed

| Seed | Wait | What the log shows |
|---|---|---|
| 410000466, at c4fb6f7 | 5.1 s | A radio of 100 ms and 5% loss is down for 0.95 s and up for 0.37 s. The side parted only 4.2 s into the wait, probably since proofs still got through in meetings that were too brief for a write |
| 410101469, at 346d9e0 | 6.7 s | A radio is down for 0.78 s and up for 0.27 s. The site at its end parted 7.7 s after the first break, and had a host 0.9 s later. The starved node was one site further on, where service had probably ended sooner |
| 410100549, at 346d9e0 | 5.6 s | Two disks hung with a burst of 626 kB in the standby's tail. Later epochs took that over one batch at a time, and not at all while the host's link to its holder was down for 4.5 s. A tail has no list of keys, so every write that needs its key's state was refused until the end |

The first two would need an earlier parting, which makes a second host sooner.
