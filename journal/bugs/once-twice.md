# ATOLL.ONCE counted twice on a node that had answered UNCERTAIN

**Found by** a model-run tester of merges, in three ways. In each, a retry in another island ran again.

| Case | Cause | Fix |
|---|---|---|
| `count-once/once-twice-after-pause` | The app port answered by itself for a stalled loop, which then got `Saved` and noted no doubt | The app port tells the loop, ahead of any retry |
| `count-once/once-twice-retry-node-moves` | The host's verdict `Unknown` is `UNCERTAIN` to the app, but came in a saved request | The verdict carries the host's doubts, and the node keeps them |
| `count-once/once-twice-doubt-not-told` | A cache that had shown more than its new keeper held could send only plain sets, so it never told its doubts | A request that only tells doubts shows nothing, and has no floor |

The rule is now that every path to `UNCERTAIN` for an ID ends in the clerk.

**Tests.** `internal/sim/doubts_test.go`, and `TestTheNodeHearsOfAnUncertainAnswerThatItsLoopDidNotGive`.

**Option that lost.** On `Unknown` the node could note a doubt of its own, with no change to the answer's format. That doubt would last while any two nodes are absent, long after the host's had ended.
