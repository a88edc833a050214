# Sweeps during the fixes for release 0.4

`TestChaos` on unused seeds, rebuilt from main as the fixes came in. A seed replays only on its own commit.

| Seeds | Commits | Wrong answers | Other failures |
|---|---|---|---|
| 13,900 from 500000000 and 510000000 | Seven, from 6d076b4 to c0d1bd9 | None | Four waits of 5.0 to 5.5 s |
| 3,000 from 500005800 and 510008100 | Six, from 1e749b0 to 8e4c3c5 | 500006754: [a stall made a parting](stall-made-a-parting.md) | A wait of 5.7 s; one slow merge |
| 4,000 from 520000000 | 2a9c724 | None | Two slow merges |
| 10,000 from 530000000 | 0b94c2d | 530002039 and 530006535, since mended | Six waits of 5 to 6 s; three that did not converge in time, and were not looked at |

Smaller sweeps beside other changes found one more wrong answer: seed 781000140 at 856a668, where a lone node served for 2.16 s. That and 500006754 are mended. No seed lost a write.

## Left: two wrong answers

They replay at 0b94c2d. Both were traced later: [the old read](silence-ended-with-no-word.md) and [the deadlines](cache-served-past-a-deadline.md). These were the first notes.

- **530006535, a read 2.38 s old.** `f-2` calls epoch 5 at 80.7 s. A break cuts its site into pieces at 81.7 s, and the judge ends that break at 83.5 s, so it is no real split. `d-6` opens epoch 6 at 84.0 s with 23 members, behind a path that is marked thin, and saves a write.
  `f-2` opens epoch 5 at 85.1 s with 37 members, unaware of epoch 6, and its keepers serve. The first thing to check is why an opening did not wait for word of members whose adverts were that far behind.
- **530002039, two keys read 5.2 and 8.9 s after their deadlines.** The storm has many quick splits and restarts. It is not known if a keeper's clock was behind, if a renewal came late, or if the judge is wrong.

## Left: merges that crawl

Seeds 520000271 and 520001798 did not converge in 30 s. In both, a parcel of 5 to 12 chunks was still crossing a thin link, had been resumed four to six times, and the host had moved several times meanwhile.
Seed 500007797 looked the same. That is the known crawl over a thin lossy link, but it was one storm in 35,300 before. Which change made it more frequent was not traced.
Links now repeat data around a break, and answers about a merge's keys pass the link's queue; either may take room from a parcel.

## Left: `identical` at full size

It failed in three of twelve `tidewater` runs: two of six at 6aed5c2, and one of three at 1e749b0. Each time the node was `base-3`, the cache that stands in when the host is killed.
In the one run whose log was kept, it logged `gave up the copy` about 100 s before the drill stopped it, so at the start of the final reading. `test/drill/compare.go` dates a reading by a keeper's fingerprint before and after.
That node has none afterwards, so it is dated by the reading's end. No value differed. So this is very likely the drill's mistake, and no slow merge.
The drill was left as it is, since a change to a checker needs a second reader. Such a node should take its date from a keeper that had the same fingerprint before.

## `tidewater` during the fixes

Three runs each, alternately. The [figures](../../docs/figures.md) have the later set, at 65906c0.

| | 6aed5c2 | 1e749b0, before the leaves and most of the testers' fixes |
|---|---|---|
| Longest wait, s | 15.4, 15.2, 15.5 | 15.6, 15.4, 15.1 |
| Writes never saved, % | 16, 9.6, 20 | 28, 10, 17 |
| Other broken promises | `identical` once | `identical` once; `protocol` once ([a reply began twice](reply-began-twice.md)) |
