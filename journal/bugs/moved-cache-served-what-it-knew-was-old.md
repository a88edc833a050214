# A cache that changed sides served a value that it knew was old

**Found by** a model-run tester of freshness (`test/cases/fresh-reads/cache-serves-what-it-knows-is-old.py`).

**How it showed.** A keeper was cut off, and the rest saved 5 over 12. After 15 s a cache drifted over to that keeper, and gave 12 for as long as the split lasted.

**Cause.** Every record that is out of reach for 2 s is waived, however long it had been due. That keeps a site that lagged from refusing for a whole split. But it also applied to a cache whose new keepers never knew of the debt.

**Fix.** The barrier notes the keepers that a node is with (`internal/fresh/side.go`). If due records go out of reach with all of them, the debt is the node's alone. Its own apps can then read only keys that have been set since
(`internal/cache/debt.go`), even if it becomes a keeper. Writes go on, and so do the new side's other nodes. The debt ends when the records are in reach, or no known node is absent.

**Test.** `TestACacheThatChangesSidesServesNothingThatItKnowsIsOld`. `TestACacheThatChangesSidesOwesWhatItsHostsSaved` had required the old answer.

**Cost.** Such a cache refuses other reads until the heal. It cannot tell which keys the records changed: it was never sent them, and their holders are gone.

**Rejected.** A floor, as for what a cache has shown. That would stop its increments too, and outlast a restart.

**Later.** The debt now holds [across a restart](restart-cleared-a-caches-debt.md) and [in an island with no keeper](cache-among-strays-served-old.md).

**Still open.** A cache that stays with one of its keepers shares that keeper's waiver; see [frozen holders](frozen-holders.md).
