# A closed connection's delayed command erased its app's next write

**Found by** a model-run tester of the order of writes (`sessions/delayed-command-undoes-next-write-with-no-conflict`, `sessions/delayed-command-erases-next-write-in-an-upgrade`). Release 0.4.0 did not have it.

**How it showed.** A delayed transaction's `EXPIRE` ended a later `SET`, and a delayed `MSET` undid a later `DEL`. During an upgrade it undid a later `SET` too. None left a conflict.

**Cause.** [The fix for half-applied commands](closed-command-was-cut-in-half.md) ran them last, and relied on the history. That keeps only replaced values, and only from feature level 2.

**Fix.** Such a command comes last only at that level, and only if it follows no `DEL` and replaces each value that was set. Otherwise it is left out whole. Below level 2, increments count on top of it, as in 0.4.0.

**Tests.** `TestADelayedTransactionErasesNoRival` and `TestARestedClientsCommandComesLastOnlyIfItsRivalIsKept`. A transfer after a `DEL` moved there from the test that expects a command to run.

**Cost.** With no fault, such a command is left out too, if its connection had rested and closes before the reply. A node cannot tell the two apart, and only the other write was confirmed.
