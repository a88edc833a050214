# Sweeps during the fixes for release 0.4

`TestChaos` on unused seeds, rebuilt from main as the fixes came in. A seed replays only on its own commit.

| Seeds | Commits | Wrong answers | Other failures |
|---|---|---|---|
| 13,900 from 500000000 and 510000000 | Seven, from 6d076b4 to c0d1bd9 | None | Four waits of 5.0 to 5.5 s |
| 3,000 from 500005800 and 510008100 | Six, from 1e749b0 to 8e4c3c5 | 500006754: [a stall made a parting](stall-made-a-parting.md) | A wait of 5.7 s; one slow merge |
| 4,000 from 520000000 | 2a9c724 | None | Two slow merges |

Smaller sweeps beside other changes found one more wrong answer: seed 781000140 at 856a668, where a lone node served for 2.16 s. Both are mended. No seed lost a write.

## Left: merges that crawl

Seeds 520000271 and 520001798 did not converge in 30 s. In both, a parcel of 5 to 12 chunks was still crossing a thin link, had been resumed four to six times, and the host had moved several times meanwhile.
Seed 500007797 looked the same. That is the known crawl over a thin lossy link, but it was one storm in 35,300 before. Which change made it more frequent was not traced.
Links now repeat data around a break, and answers about a merge's keys pass the link's queue; either may take room from a parcel.

## Left: `identical` at full size

It failed in one `tidewater` run of three, both at 6aed5c2 and at 1e749b0. Each time the node was `base-3`, the cache that stands in when the host is killed.
It reached its final state 106 and 55 s after all was quiet. No value was reported to differ, and no other node was late.
