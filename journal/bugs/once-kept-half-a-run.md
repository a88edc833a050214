# A merge took back half of a run, and a repeat answered for the wrong one

**Found by** a model-run tester of transactions (`exact/once-script-keeps-half-a-transfer`, `exact/once-repeat-answers-for-undone-run`).

**How it showed.** Two islands ran one script under one ID, and chose different tanks. The sum was 116, not 111. With different amounts, a repeat answered 110 though 100 had moved. A later tester found that a stock of 3 gave out 4, if the run that was spared had taken less (`exact/resent-takes-overspend-a-stock`).

**Cause.** Runs were paired key by key, so a key that only one had counted was left. The answer was chosen by time, and the spared run by floor and dot.

**Fix.** One order of runs (`compareRuns`) chooses the answer, and all that the others counted is taken back. No run is judged until all its keys have come. A correction that is too large for one request is split, where it used to be refused for ever. [The decision](../decisions/once-in-two-islands.md#one-run-counts) has the order.

**Tests.** `TestOneRunOfAnIDCountsWholeAndAnswersItsRepeats`, `TestTheRunOnTheLaterSetIsTheOneThatCounts`. `TestRunsOfBothFeatureLevelsCountOnce` and `TestNoRunIsTakenBackForOneOfWhichOnlyTheNoteHasCome` guard the new rule.

**Cost.** At feature level 2, the note of an increment has 2 to 9 more bytes. Notes from before that level are still paired key by key, as 0.4.0 does it.

**Left.** A run's other writes, such as a `SET` or an `XADD`, merge like any write.
