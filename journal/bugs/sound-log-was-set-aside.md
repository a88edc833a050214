# Saved writes stayed in a log that 0.6.0 had set aside

**Found by** a model-run tester of the core, as part of row 1.2.

**How it showed.** 0.6.0 logged batches with [a head that it would not read](busy-head-grew-until-no-node-could-read-it.md). Its next start left them out, wrote a checkpoint, and renamed the log to `damaged-log`.
Readers with no limit did not bring those writes back, since no start read that file.

**Fix.** A replay reads a `damaged-log` of format 8 under the name in its header, and joins the batches that its checkpoint lacks (`replica/salvage.go`).
If the log is sound and the ledger names nothing else that is lost, the first start also ends the damage.

**Tests.** `TestWritesInALogThatAnEarlierReleaseSetAsideAreBack`, on a folder that 0.6.0 left, and `test/cases/stops/log-that-0.6.0-set-aside-is-read`.

**Left.** 0.6.0 kept only the last such log. The writes of an earlier one are gone unless a peer has them. Each start reads the file again until it is removed.
