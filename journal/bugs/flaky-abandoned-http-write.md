# The test of an abandoned HTTP write failed on a busy machine

**Found by** a model-run fixer, once, on crowded cores.

**How it showed.** `TestTheWriteOfAClientThatGaveUpRunsButNotAfterItsNext` found that the abandoned write never ran.

**Cause.** The test's. It pauses a node for 200 ms, and a node that has stood still for 250 ms [drops such a write](../../docs/guarantees.md), since its app has had time to go elsewhere. So 50 ms of waiting for a processor failed it. Pauses of 200 and 225 ms passed 6 runs of 6, and 250 ms failed all 6 as that run had. Nine busy loops on three cores did not repeat it in 8 runs, so that run's own delay is inferred.

**Fix.** The test keeps its pause and its demands, and measures its premise: it asks the node's loop for metrics throughout. If the answers leave no room for a stall, the write must run. If they do, and it has not run, the trial is made again, and one must succeed. The order of writes is checked in every trial.

**Test.** It passes if its first pause is made 300 ms, and fails if the node takes 125 ms for a stall.

**Cost.** None.
