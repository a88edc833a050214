# Starting a mesh whose sites had not merged stopped all writes

**Found by** a model-run tester of the operator's tools, by following the upgrade steps after a split.

**How it showed.** Every node refused every write for as long as the merge took: 18 s with 4 MB a side over 2 Mbit/s. Release 0.1.0 did not.

**Cause.** A node that has just started has no side of its own, and so owes both sides' records. When all have just started, any host owes them too, and a host orders nothing while it owes.

**Fix.** When no keeper in the view has had all the records for a second, the host runs plain `SET`s, as one with no whole copy does (`allOwe` in `internal/core/freshness.go`).
Other writes are refused with the true reason.

**Test.** `TestAMeshThatStartsUnmergedSavesPlainSetsAndGuessesNothing`.

**Cost.** Such a `SET` may not have seen its key's last value, which then goes to the history.

Reads, increments and conditions were [mended later](unmerged-start-refused-conditions.md).

**In `cases/`:** `short-outage/cold-start-merge-stops-all-writes`.
