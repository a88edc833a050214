# A full store refused float increments

**Found by** a model-run tester of storage (`storage/full-store-refuses-float-increments`).

**How it showed.** `INCRBYFLOAT` and `HINCRBYFLOAT` from 9 to 8.5 got `the store is full`.

**Cause.** They counted as a `SET` of a longer value.

**Fix.** They go on while the total is no longer than a counter's can be.

**Test.** `TestEachShortageRefusesMore`.

**Cost.** None.
