# History aged while a node was away

**Found by** a model-run tester of storage.

**How it showed.** A node was switched off some seconds after a conflict arose. The conflict was removed on time.

**Cause.** The host noted no new milestone then, but went on using the earlier ones.

**Fix.** The horizon does not move while a known node is absent.

**Test.** `TestNoConflictIsRemovedWhileANodeIsAway`, and the case `storage/history-ages-while-a-site-is-away`.

**Cost.** Up to one age more of history stays on disk until the node is back or forgotten.
