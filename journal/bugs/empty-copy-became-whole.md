# A promoted cache called its empty store whole

**Found by** a model-run tester of reads and elections.

**How it showed.** 35 s after a merge, a cache replaced two dead keepers, and said that keys were missing until its copy came.

**Cause.** A cache learns what its keeper holds only from answers, so on an idle one the merge's records stayed exempt. All the mesh's records were from that merge, and so an empty copy had "kept up".

**Fix.** A copy that is not whole has no side of its own, and no exemption (`keptUpAt` in `internal/fresh/verdict.go`). An idle cache's excuse now ends after 25 s, like any other.

**Test.** `TestAKeeperThatIsPromotedAfterAMergeIsNotWholeWithoutIt`.

**Cost.** A node that is promoted during a merge serves as a cache until the merge has reached it.

**In `cases/`:** `fresh-reads/promoted-cache-serves-empty-store`.
