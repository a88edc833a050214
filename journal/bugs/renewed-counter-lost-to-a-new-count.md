# A renewed counter lost to the count that followed its expiry

**Found by** a model-run tester of deadlines, as a lead.

**How it showed.** The south sent `PERSIST` for a counter. In the north it expired, and an app counted from nothing with a new deadline. After the merge the renewed total was only a conflict, and the key ended with the north's deadline. The manual says that a renewed key is back.

**Cause.** A later era replaced any value of which it had ended a part.

**Fix.** An era also names the changes of deadline that it has ended. A number with a change that is not among them, and that lasts into the era, is added as a [window](../decisions/windows.md) is. A text, or a value that follows an uncertain write, is still a conflict.

**Test.** `TestCountsThatBeganAfterDifferentDeadlinesAddUp` and `TestOnlyARenewalThatNoEndHasSeenKeepsACounter`.

**Cost.** It needs feature level 2. A counter that has expired before is a byte larger for each of up to five origins. The north's increments that had expired were not in the sum, until [a later fix](renewed-counter-lacked-expired-increments.md).

**Rejected on paper.**

- Taking any later deadline for a renewal. It may be an old one, which the north had shortened.
- Comparing the times at which the deadlines were set. The north's second window is always the later.
- Carrying the old timers into the new era. A host that had freed the key starts its count of changes anew, so its new deadline would pass for a replaced one.
