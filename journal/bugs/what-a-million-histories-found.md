# What a million of the explorer's histories found

**Found by** `TestTheSequencerAndTheStoreAgreeWithTheModel`, on new seeds. About one history in 20,000 differed.

| Seeds | How it showed | Cause and fix |
|---|---|---|
| 10096895, 10100531, 10114723 | A member that had lost was neither shown nor listed on a third island, until the deleting island's chores had run and merged | A collection's `DEL` left its losers in their rows. Another write of the winner took away the proof that they had lost. The `DEL` now archives those of up to 1,000 rows itself. |
| 10040327, 10042883, 10114649 | A conflict had an expired increment, or lacked one | A collection's `DEL` kept the key's ended strings, where the model and a string's `DEL` take them. It takes them now. |
| 10079064 | An expired counter was listed | A `SET` had replaced the cell with the deadline that ended it, so the counter went by an older one, and no host logs a loser's end. The explorer already allowed for such ends, and now does here too. |
| 10384094 | A score added up with an older one that a removal had beaten | A count on a blank base replaced the tomb that it stood for. It keeps it now, as any count does. |
| 10454919, 10565169 | Of two counts of a member that began after its removal, one went to the history | One had a blank base, which did not know the other's `saw`. A row's count that has outlasted the floor now adds to it. |
| 10366445 | A pinned key's version fell | A head's place in the list grew by a slash, which sorts before the separator. A comma ends it now. |
| 10211539 | The model's own version fell | Another island's chore brought back the ranks of a freed key. The product's floor already covers that. |

`TestHistoriesThatOnceDiffered` runs these.

**Seed 13040039.** An increment had expired on its island, and a second island's renewal showed it again. A third had already archived that renewal as a loser, and so takes the increment for ended. It was then never listed. Now a store that has shown it keeps it as an orphan (`State.Unrenewed`, `TestARenewedIncrementIsListedThoughItsRenewalHasGoneToTheHistory`).

**A property test found one more:** `TestAPinnedKeysVersionRisesAndNamesOneValue`. Two islands had marked one cell as ended, and the join took the mark of the one that had not archived a late increment. So the value showed again until the next end, under the same version. A mark that follows a late cell now outranks an ordinary one, and its notice is in the version (`TestAnotherIslandsEndChangesNoValueUnderOneVersion`).

## How many ran

No one build has run a million without a difference. Each row has new seeds, and the fixes of the row before.

| Seeds from | Histories | Differences |
|---|---|---|
| 10,000,000 | 150,000 | 10 |
| 10,200,000 | 520,000 | 16 |
| 11,000,000 | 370,000 | 0 |
| 13,000,000 | 150,000 | 1 |
| 15,000,000 | 130,000 | 2 |

Some in the first two rows came after a cut, and have entries of their own. A history takes about 19 ms of processor time.

## The last three

**13040039 passed after the fix above, but its shortened history did not.** A store looked for the renewal only in its own state. It now looks in the state that arrives, too. One order is left. If the third island has the ended increment already, the renewal's state is no news to it and is not sent. It then lists the increment once it has the other store's record. To know sooner, it would have to keep a loser's timers.

**15120498 was a fault of the model's design, and the product was right.** A `SET` wiped the write that had fused a timed count with a lasting one. Another island's increment, which had shown until that merge, then passed for expired. The check for losses had an excuse for the same thing after a wiped `EXPIRE`. The design now archives a cell that a side showed by a wiped timer, and the excuse is gone, for the product too. The oracle counts just those cells as having lost.

**15045973 still differs, and the cap on a head's lives plays no part.**

1. A field of a lasting hash loses to another island's tomb.
2. Its island sets that field again, in a new life with a deadline. It drops the old life, which no island can bring back.
3. A third island gets that head by a cut merge, and counts on the field. It then merges with the tomb's island, which still has the old cell.

The oracle never drops a life, so it takes the old cell for a rival, and gives the hash no deadline. The product knows that the life is over, and keeps the new one's deadline. Both give that deadline after the heal. They would agree only if a drop waited until each island had replaced the life's losers, or if the oracle allowed both answers. Neither was done.
