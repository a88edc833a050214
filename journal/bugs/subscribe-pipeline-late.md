# A pipeline of subscriptions was answered late

**Found by** a model-run tester of clients: `test/cases/commands-run/subscribe-pipeline-late`. On a cache, 1,000 pairs of `SUBSCRIBE` and `UNSUBSCRIBE` took 6 s.

**Cause.** A subscription waits for a poll that covers its keys. Only those that directly followed each other shared one, and the last `UNSUBSCRIBE` closed the watcher.

**Fix.** The watcher is asked at once for all the queued subscriptions, up to the first command that could change the connection's state. It stays while any of them is waiting. Whether a connection may send other commands now goes by the number of its subscriptions, and not by its having a watcher.

**Test.** `TestSubscriptionsInOnePipelineWaitTogether` took 13 s without the fix, and takes 0.2 s.

**Left.** A pipeline that puts `RESET`, `HELLO` or `MULTI` between its subscriptions still waits for a poll at each.
