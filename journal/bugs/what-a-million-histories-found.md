# What a million of the explorer's histories found

**Found by** `TestTheSequencerAndTheStoreAgreeWithTheModel`, on new seeds. About one history in 20,000 differed.

| Seeds | How it showed | Cause and fix |
|---|---|---|
| 10096895, 10100531, 10114723 | A member that had lost was neither shown nor listed on a third island, until the deleting island's chores had run and merged | A collection's `DEL` left its losers in their rows. Another write of the winner took away the proof that they had lost. The `DEL` now archives those of up to 1,000 rows itself. |
| 10040327, 10042883, 10114649 | A conflict had an expired increment, or lacked one | A collection's `DEL` kept the key's ended strings, where the model and a string's `DEL` take them. It takes them now. |
| 10079064 | An expired counter was listed | A `SET` had replaced the cell with the deadline that ended it, so the counter went by an older one, and no host logs a loser's end. The explorer already allowed for such ends, and now does here too. |

`TestHistoriesThatOnceDiffered` runs these.
