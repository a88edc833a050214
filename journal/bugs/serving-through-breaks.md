# Five short breaks on a long path gave two hosts

**Found by** a model-run tester (`test/cases/one-host/flapping-path-serves-old`), and by scripts of flapping that failed a few seeds in 40.

**How it showed.** A 200 ms path was down for 0.8 s and up for 0.4 s, five times. The camp parted from it, and 40 locks went to two apps.
With breaks of 0.4 s and meetings of 0.2 s on 300 ms, the links never dropped, nobody parted, and the camp saved nothing for up to 18 s.

**Causes.**
- The link wasted the meetings. Its window filled in a break, and only acks free it. They come a round trip into the meeting, which is when the next break begins, so the resends went into that. The old repeats were behind the same window.
- The election guessed that a meeting of under a round trip and 0.4 s had served no write. In the failing seed, writes were saved in every meeting, and the side still parted.

**Fix.** Around a break a link waits for no ack (`link/insist.go`). One proof then counts as service, and `settleTime`, `shortPath` and the reset after a long gap are gone.
Long links outlive repeated breaks, as short ones did. A child sends its clock reading every 100 ms on such a link, since an old reading ages every proof.

**Figures.** Virtual time. 60 timings with five seeds each: round trips of 100 to 700 ms, breaks of 0.4 to 1.5 s, meetings of 0.2 to 1.5 s. Each row adds to the one above.

| Of 300 runs | A second host | A side waits over 5 s |
|---|---|---|
| Before | 134 | 30 |
| Long links outlive breaks; resend at the first packet; repeat after one break; all behind the window | 128 | 36 |
| Instead, only repeats that ignore the window | 117 | 9 |
| With long links, one break, and no slowing for a break's losses | 96 | 3 |
| Every ack tells each stream's floor; repeats while silent, from the first break on | 75 | 1 |
| One proof is service | 52 | 0 |
| As built, with repeats that take only spare pace, and fresher clock readings | 36 | 0 |
| The same after unrelated changes had shifted the timing | 42 | 2 |
| With the rule for long breaks, below | 41 | 3 |

Leaving one part out of the row with 52 gave: slowing for losses 71 and 6, no repeats in the first break 58 and 2, none after a single break 58 and 2, no floors 57 and 1, no long links 53 and 2.
As built, no floors gave 55 and 9 against 45 and 1. The readings took 700 ms with breaks of 1 s from 5 second hosts in 30 to none.

With breaks and meetings of random length, 30 seeds each:

| Round trip; longest break; longest meeting | Second hosts | Over 5 s |
|---|---|---|
| 40 ms; 1.9 s; 0.8 s | 0, then 0 | 0, then 0 |
| 200 ms; 1.9 s; 1 s | 26, then 9 | 0, then 0 |
| 300 ms; 1.9 s; 1.5 s | 26, then 11 | 0, then 0 |
| 700 ms; 1.9 s; 1.5 s | 30, then 10 | 7, then 1 |
| 300 ms; 3 s; 1.5 s, with real splits | 30, then 29 | 1, then 1 |

**Tests.** `TestALongPathThatKeepsBreakingServesUnderOneHost`. `TestBothSidesOfAFlappingPathServe` no longer allows 10 s on 700 ms, and has a path that never serves.

**What failed on the way.**
- [An earlier round](../decisions/parting-as-a-last-resort.md) tried long links and earlier repeats, and saw no gain. The second row agrees: nothing helps while the window holds it back.
- Repeats that the delivery rate left out made a satellite with drop-outs pass for thin. They count as delivered, and take no room in the window.
- Requiring a round trip of proofs after every rejoin left 2 second hosts in 30 on the tester's timing.
- Counting one proof always was too much. After a break of over 2 s the new link does not outlive the next, and writes waited up to 7.3 s. There a proof counts only three round trips after the views join; one round trip of proofs was not enough.
  `TestAMeetingThatAnswersNoWriteDoesNotRenewTheWaitAfterALongBreak` fails on 3 seeds of 10 without that. It costs 1 second host in 40 on 100 ms, with breaks of 1.5 s and meetings of 0.5 s.
- Keeping a requester's "route has moved" until it may send changed nothing in these runs.

**Cost.** A silent link between sites sends at its pace into the break until it drops. A real split within 3 s of a short break now shows after 2.1 s on long paths too.

**Still open.**
- Breaks of about 1.5 s with meetings of under about 0.4 s still part a side. The first break drops the link, and such a meeting cannot join the views. The sides then stay apart for 3 s. Rejoining sooner was not tried: the remaining long waits of reads are in merges over such a path.
- A short break, a meeting that brings one proof, and then a real split can stop writes for 5.5 s. That side used to part sooner. [Mended since](../decisions/second-reading-of-0.4.md#scripts), but for round trips of 700 ms.
