# A correction went to the wrong value, or to none

**Found by** a model-run tester of merges: `types/correction-is-taken-from-a-new-count` and `types/deleted-hashs-conflict-keeps-both-runs`.

**How it showed.** Two islands ran one `ATOLL.ONCE` increment of 1000 on a count that a third had ended. The third's new count of 20 became -980. If the third had deleted the hash, the field's conflict had both runs.

**Cause.** A run names its base by a digest. A blank base takes in others, so it passed for having any later run. And a field that loses with its hash gets another era, so it passed for having none.

**Fix.** In both places the value's tallies must reach the run's own increment (`hasTallied`, in `internal/data/record/twins.go`). Such a conflict must also be no older than the run.

**Test.** `TestNoRunIsTakenFromACountThatNeverHadIt` and `TestAFieldThatLosesWithItsHashHasAnIDOnce`.

**Cost.** None.

**Left.** By the code, a later conflict of the same field could pass for the first, if it has increments from the same logs while the ID is still kept.
