# The verdict of a blocked pop's try was missed

**Found by** CI, under the race detector: `TestALookUnderAnIDIsNotLeftInDoubt` failed once.

**Cause.** A connection asked twice whether a try had landed: once to note its ID's verdict, and once to answer it. A try that landed between the two was answered with no verdict noted.
Its next look then carried the ID, and a saved nil could be missed.

**Fix.** `answerWrite` notes the verdict, on the one reading that it answers by.

**Test.** That test, which shows the race only by chance: 1 of 4,800 runs failed before the fix, and none of 4,800 after it.
