# A field that an app renamed over its own became a conflict

**Found by** a model-run tester of the core. 0.4.0 has it too.

**How it showed.** An app wrote a hash in a split. In the merge it replaced that by `RENAME`, and then deleted it. Its first field was listed as a conflict for good.

**Cause.** A row that a command does not name is asked for as it is written, but only among the records that the head shows. `RENAME` had just hidden those. So the new row never saw the old, and once both were deleted they passed for rivals.

**Fix.** `completeRow` asks about all the records that the head has seen. That covers `COPY`, the `…STORE` commands, scripts and a stream's groups too.

**Test.** `TestAnAppsOwnFieldIsNoRivalOfTheOneThatItRenamesOverIt`, and the case `record/rename-and-del-in-a-merge-list-a-false-conflict`.

**Cost.** Such a write can wait one more round trip in a merge.
