# The proof of 0.6.0

## Questions for borrowed machines

Written before each was borrowed. The team's own machine is shared by eight workers, so it cannot run 400 nodes.

1. On one machine of 32 cores: which workloads of `--random SEED --full` collapse, and where does their time go? Seeds below 400 are for tuning.
2. On the same: does a given change shorten the waits of the whole job?
3. On four small machines: does disk format 8, and the conversion from format 7, keep every saved write through real power cuts? A killed process keeps the page cache, so one machine cannot tell.
4. On one machine of 32 cores, with the final code: do five unused seeds of each family, `storm` and `storm-conflicts` keep every promise, and where does `tidewater`'s time go now?
