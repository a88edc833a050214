# A limiter's expired window is added to one that the other side began later

**Found by** a model-run tester, with limiters and plain splits: 16 to 24 of 1,500 keys. Release 0.4.0 has it too. Only strings do.

**How it shows.** The south counts 100 in a window of 1 s, which expires. Seconds later the north begins its own, with 1. The merge gives 101, until the north's deadline.

**Cause.** Both windows are in one era. The south's marker keeps its tallies for a renewal, and folds with the north's value, whose later deadline passes for one.

**What was built.** The fold left out a marker's tallies if the value shared none of them, and its deadline was set after the marker's had passed. That gave the right total for the story above, in the sequencer's tests. It was taken out, for two new faults:

- The version fell, since it counts the increments in the fold. `TestEveryIncrementOfALimiterIsAccountedFor` failed, as did three of six written stories.
- If a third site had renewed the south's window, the south's later increments were lost with no conflict: 5 in place of 7.

**Left to try.** The tallies that are left out must stay [dormant](../decisions/dormant-counts.md) and count in the version. They need a window of their own too, or the south's next increment starts again under the same name.

**Test.** `TestACountThatHasExpiredAddsNothingToTheOtherSidesNext`, and the case `expiry/expired-window-joins-a-later-one`.

**Fixed** by [lives](../decisions/lives.md): each first count is a life with its own deadline.
