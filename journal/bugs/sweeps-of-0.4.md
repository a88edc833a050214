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

## After leaves left the graph

A model that wrote none of that round's code ran these. The machine was shared, so they are fewer than the sweeps above, which found a wrong answer in about 7,000.

| Test and seeds | Commit | Failures, none of them mended in the product |
|---|---|---|
| `TestChaos`, 1,000 from 720000000 | 26702b5 | 720000183: refusals that the judge does not excuse |
| 2,000 from 720001000 | fbf5563 | 720001205 and 720002649: waits of 5.2 and 5.05 s |
| 1,000 from 720003000 | 2b39274 | 720003025: the judge's mistake, now mended |
| 1,500 from 720004000, and 1,000 from 726000000 | 2b39274, with the mended judge | None |
| `TestLeafChaos`, 50 from 1721000000, and a batch from 721000000 that was stopped early and is not counted | 26702b5 | 721000012: a wait of 5.1 s |
| 300 each from 721001000 and 1725000000 | fbf5563 | None |
| 300 from 727000000 | 2b39274, with the mended judge | None |
| 400 each of `TestFreeingChaos`, `TestRetriesInStorms` and `TestDiskChaos`, from 722000000, 723000000 and 724000000 | fbf5563 | None |

Of those 8,650 storms, none panicked, lost a write, gave a wrong answer or failed to converge. In 49 a write waited over 5 s on a thin or long link, which fails no storm.

- **720003025, a login "read 0.6 s after its deadline".** A renewal for 5 s was answered just before the `SET` for 1 s ahead of it, and the judge then forgot the renewal. The key had 1.7 s left.
  The judge now takes the latest of all answered writes. That is stricter too: it used to judge no late read of a login whose writes had overlapped in order. Only this seed was seen to fail.
- **720002649, no read for 5.05 s.** A site of two is cut off for 1.9 s at a time, with meetings of 0.26 s. It parts and opens an epoch. Why its reads still waited was not traced.
- **720000183, refusals for 9.7 s on one node.** `b-0` restarts in a lagging site, whose keepers tell it that it may have shown records 3514 to 3582. The site is then cut off before any of them has those.
  The guarantees allow that refusal. The judge's excuse looks only at what the process has seen, and not at what it has inherited. It was left so, since a wider excuse needs a second reader.
- **720001205, a wait of 5.2 s.** A site that lags behind a satellite loses the host, and the two meet again just as the wait for the missing records ends.
- **721000012, a wait of 5.1 s.** Both leaders freeze, and wake into a three-way split. Their old adverts begin the election again.
- **610000209 at 8d09b28** is the crawl above. Two links of 1 Mbit/s are in a row, and the second loses 5%. Two parcels, of 184 and 190 records, take turns on them as the tree moves.
  The far site changes its source several times, and is still beginning parcels 35 s later. It is slow, and not stuck. The seed passes at 26702b5, but nothing was done about the cause.

### Scripts aimed at leaves

`TestRepeatedFaultsOfLeaves` has sites of 8 and 14 nodes, and each fault three times. It ran 40 seeds of seven faults at 26702b5, and 80 of strays that are never missed at fbf5563. None gave an old read, a loss or a forbidden second host.

**Leaves that change sides made writes wait for 5.1 to 5.9 s** on 3 of those 40 seeds, and on 2 of 14 before the round (5afd784). Two runs were traced.
A leaf that has just been starved is slow to drop its old hubs. It links to the new side first, and its advert brings the lost host back into those views for up to 2.5 s. The wait for a real split begins only then.
The new host then saved nothing for nearly 2 s more, most likely for records that it had heard of and could not get. This is not mended. The script excuses none of that wait, so it fails on those seeds.
Leaving out of an advert the links that have long been unanswered might end it.

**Strays can have a host while the rest still list them as members.** `TestLeavesStrayAndReturnWithinTheirGrace` shows that on all 15 seeds. They saved their first write 2.4 to 3.1 s after the break, so the split was real, and the merge followed.
The test fails if both `leafDue` and `splitDue` are taken out, and passes with `splitDue` alone.

A pair of strays saves its first write after these times, over ten seeds:

| Starved | 5afd784 | fbf5563 |
|---|---|---|
| Nobody | 2.4 to 2.5 s | 2.4 to 2.7 s |
| All leaves, until 1 to 2 s before | 3.5 to 5.5 s | 4.0 to 5.4 s |
| The other leaves, throughout | 2.4 to 6.5 s | 2.4 to 5.0 s |
| The pair before, and the others throughout | 4.2 to 7.0 s | 3.6 to 4.9 s |

## The crawl, measured again

`TestOpenAMergeCrawlsOverAThinLossyLink` missed the 30 s on one seed in six when it was written. It now holds on 80 seeds of 80: the longest took 18 s, and most under 0.1 s.
Nothing was aimed at it, and what changed was not traced. The script may simply no longer leave a backlog, so the issue stays listed.
