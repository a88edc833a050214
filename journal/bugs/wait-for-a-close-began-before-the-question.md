# The wait for word of a closed client began before it was asked

**Found by** CI: `TestWhatTheHostLeavesOutIsCountedAndKept` failed once under the race detector.

**How it showed.** A write that had waited behind its pipeline went to the host as that of a live client, though its client had closed. It could then undo a later write of that app on another node.

**Cause.** The replies ahead of the write tell a closed client from a half-closed one, since they draw a reset. The node waits a round trip and 1 ms for that. The wait began when the replies were made, and a turn looks at the write twice before it sends them. So a delay of 1 ms between the two looks ended it.

**Fix.** The wait begins once the replies have left.

**Test.** `TestASlowNodeStillLearnsThatADelayedWritesClientHasGone` failed 5 of 5 runs before.

**Cost.** Such a write can start 1 ms later.

CI's other failure was harmless: two nodes in one test process both set the runtime's `MemProfileRate`. It is now set once.
