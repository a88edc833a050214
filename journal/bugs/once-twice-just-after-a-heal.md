# An ID that was repeated just after a heal ran again

**Found by** a model-run tester of the mesh (`test/cases/mesh/once-repeat-answers-2-after-heal.py`).

**How it showed.** A site behind a thin link turned to a returning site while it still followed its old host. Repeats of that host's IDs answered 2.

**Cause.** A job names the records that its app's side has written. That left out the epoch which its node still followed.

**Fix.** A job with an ID names that epoch too. The other option was to have every ID wait for the other side's list of keys. It was not built, since it would hold up all of the Go client's increments in a slow merge. A repeat through the other side can so still run again, as [the manual](../../docs/retries.md) says.

**Test.** `TestAnIDFollowsAllThatItsNodesEpochHasSaved`.

**Cost.** A few bytes in each job with an ID. Not measured.
