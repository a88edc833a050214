# A counter's version fell after a loser's deadline

**Found by** `TestAVersionNamesOneValue`, in one of about 190,000 histories (seed 231784389).

**Cause.** A floor carries increments to another island's `DEL`, and they keep their life there. So a loser's deadline could end the winner, which gave the key a version that lists places. A third island's increment then replaced the marked cell. Since no loser counted, the version was plain again, and so lower.

**Fix.** A loser that has a step or a mark now counts, if its floor is above the top base (`hasPlainVersion`). A write that replaces it takes a step. Only such a write's record grows, by that step.

| Option | Verdict |
|---|---|
| Every loser counts | A lesser `SET` can replace a loser unseen, and the version would be plain again. On paper. |
| Every counter with a floor lists places | It changes the versions of counters that never had a deadline. Not built. |
| A loser counts if its increments reach the winner | Chosen. A write that replaces it keeps the floor, or ranks above the winner. |

**Test.** `TestACountersVersionRisesPastTheEndThatALoserGaveIt`.

## A second shape

Seed 447989028 lowered a version again, in one of about 90,000 histories. The loser had no deadline of its own, and another island's had ended it. So its only sign was the mark, and its own island's next increment replaced that.

Now any loser whose floor is above the top base counts, with or without a deadline. Whatever replaces it keeps that floor or ranks higher, so the rule rests on nothing that can go. Only a forked counter with such increments gets another version, and a higher one.

**Test.** `TestACountersVersionRisesPastALoserThatAnotherCellHasEnded`.

## A third shape

Seed 933872779 of the pinned test fails with or without that fix, in one of about 60,000 histories. A loser's pin gives the winner a deadline, and the winner's mark is again the only sign (`TestAVersionRisesPastTheEndThatAPinGaveAWriteInDoubt`).

I let a loser count if its pin was above the top base. That failed three times in 4,000 histories, since a write can drop a pin without having seen the winner. Counting only a pin that covers the winner would need the node of the winner's `SET`, which an increment replaces. So the base must keep that node, or an end must sort below the next increment.

**Fix.** The second. All three shapes had one cause: a mark raised a plain cell's version above every count, though an island that knows of no deadline replaces that cell with a plain one. If such marks are all that is not plain, the places now follow the count of increments (`plainButForMarks`). That sorts above the unmarked cell, and below its next increment, and rests on no loser. The join and the records are unchanged.

The three property tests of versions passed 400,000 histories each, and 300,000 more with the next fix.

## A version that got shorter

**Cause.** A placed version listed every cell. A chore drops a loser whole once all nodes have been heard with it, but an island with no keeper can still write without seeing it. A copy that had both that write and the loser listed the loser, until the chore's record came.

**Fix.** A version leaves out a cell whose last write is older than the top `SET` or `DEL`, and only such a cell goes whole. [Three earlier attempts](../decisions/shedding-losers.md#the-version) went by a cell's base, claims or floors, which the next write can drop. Its stamp cannot fall, so a listed cell never gives way to an unlisted one. And every floor or pin is below its cell's stamp, so an unlisted cell has no part in the value. If a pin has voided the top base, the older cells are listed after all others.

| Also considered, on paper | Why not |
|---|---|
| The chore raises a count in the winner's cell | It changes the join, and costs bytes in every key that it has shed |
| The chore rewrites the winner | A concurrent `SET` would list the copy as a conflict |

**Cost.** A losing counter that was incremented after the winner's `SET` stays in memory until its key is written.

**Test.** `TestALoserThatHasGoneWholeLowersNoVersionOfAWriteThatSawNothing` failed on its second history.
