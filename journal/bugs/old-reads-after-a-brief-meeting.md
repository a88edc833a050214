# Old reads after a brief or one-sided meeting

**Found by** three seeds of a sweep. The barrier took it for granted that two sides see a meeting at about the same time.

| Seed | What happened | Fix | Test |
|---|---|---|---|
| 412101498 | One side gave a flapping path up, and elected a host. The other saw it for a moment, which began its own count of 2 s anew, and went on trusting proofs | Nodes that leave within 2 s of their return are suspected of having a host, until they are back or the split is real | `TestNodesThatLeaveAgainAtOnceMayHaveAHost` |
| 411801690 | Over a thin link, one side saw the meeting 2.7 s before the other. The late side kept its waiver, though the holders were back | A link across a real split ends a waiver, before the adverts come | `TestALinkAcrossASplitEndsAWaiver` |
| The same | The early side excused what the late side's host saved over 2 s after the meeting | A host that is still open then loses its epoch's excuse | `TestWhatAHostSavesLongAfterAMeetingHasNoExcuse` |

Each test fails without its fix.

**Cost.** Refusals. A site that owes records refuses reads from the first link, and not from the first advert. After a meeting whose election takes over 2 s, keys that the other side changed are refused until they have come.

**Not taken.** Replacing the barrier by a rule that calls every second host a fork. A model showed that it would serve the same old values, and only call them legal.

## Two mistakes of the judge

- **Seed 411801464 was right.** The judge dated a holder from the start of its phase, which was 2 s before anything crossed the path. That holder had had the record for 60 ms. A phase now begins when records can first cross (`TestAHolderCountsOnlyFromWhenRecordsCouldCross`).
- Word of a meeting stops a node's count of its break. If the meeting ended with no fault of the network, the count never went on, so no split became real. It now begins anew when the node's view loses the others (`TestANodeThatLosesTheOthersAgainCountsItsBreakAnew`). Seed 412101498 fails unless both this and the product are mended.
