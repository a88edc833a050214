# A lost counter's conflict changed its version

**Found by** a model-run tester of the change that made [lost rows wait](../decisions/chores-leave-siblings.md), which caused it.

**How it showed.** A field that was counted from nothing lost to a `DEL`, while a node was away. Each later `DEL` of the key gave its conflict another version, so `ATOLL.RESTORE` and `ATOLL.DISMISS` gave 0.

**Cause.** Such a conflict's era is made from the head's deleted records. Archiving fixes it, and that was now put off.

**Fix.** Those rows are archived at once again. An era from the write alone would not fold two islands' stages of one count.

**Test.** `TestALostCountersConflictKeepsItsVersionWhileANodeIsAway`, and the case `types/lost-counters-conflict-changes-its-version`.

**Cost.** The order of three islands' meetings can still decide whether such a field loses.

## A count that had lost already

The same tester found a count that had lost to a rival in its row, and was listed a second time once its head lost too. The head gave it an era, while the store kept its first listing. It now gets none.

**Test.** `TestACountThatHadLostInItsRowKeepsItsVersionAfterItsHeadLoses`, and the case `types/lost-count-is-listed-twice`.
