# Large values kept a fast clock's deadline

**Found by** a model-run tester of storage (`storage/large-values-keep-a-fast-clocks-deadline`).

**How it showed.** A site whose clock was a day ahead saved 1,000 values of 4 kB for ten minutes. After the merge they kept over a day.

**Cause.** That of [the sweep](large-expired-values-stopped-the-sweep.md): the request that brings them forward was too large each time.

**Fix.** The same. The keeper goes over the same keys again until none is postponed.

**Test.** `TestLargeValuesKeepTheirLifeWhenTheirClockIsDropped`.

**Cost.** None.
