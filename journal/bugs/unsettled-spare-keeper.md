# Storms that "did not converge" with equal data

**Found by** sweeps of unused seeds: 740000059, 740000076 and 740002072 on 1b760035, and 730000019, 730001225 and 730002075 on 0c8630b9. All nodes held the same records, but some said `Settled:false` for over 30 s.

**Wrong guess.** An orphan that is never archived. A log of each term of `Settled` showed none in the five that we traced.

**Cause.** A keeper that was stuck is held down for 8 to 60 s, with the standing `joined`. A lower node keeps its spare copy for that time, as it should. It also reported that a change of its role was due, though none was until the hold-down ended. In seed 740000059 that was at 88.8 s, and all three spare copies had gone by 92.8 s.

| Option | Verdict |
|---|---|
| Drop the spare copy | The site would count on a disk that has just hung. |
| Give the storms a minute more | A real failure to agree would get that minute too. |
| A node that covers for a stuck keeper is settled | Chosen. A host that covers for one already was. |

**Test.** `TestASpareKeeperIsSettledWhileABetterOneIsHeldDown` fails without the fix. It also requires that the copy goes afterwards, since a storm no longer waits for that. All six seeds pass with the fix on their own commits.

## A stream's entries that were not lost

`TestStreamsUnderChaos` reported a lost entry with seed 751000002 on 90d13d17. Its judge read the stream once, 6.7 s after the last heal, and kept the answer of a node that had 79 of the 118 entries. The rest were another island's. One second later all eight nodes had them all.

The judge now reads again while an entry is missing, within the 20 rounds that it had before. Those end 27 s after the heal, and a merge may take 30. An entry that we planted among the saved ones is still reported.
