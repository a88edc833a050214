# Many scans through a cache deposed its keepers

**Found by** a model-run tester of stress.

**How it showed.** 4,000 connections to a cache each kept one `SCAN` in flight. There were 3 to 6 epochs in 20 s, and writes stopped for up to 6.6 s.

**Cause.** Each page was held to a millisecond, but one step of the keeper's loop served every page that waited.

**Fix.** A step has a budget for all reads, charged by the keys looked at and the bytes copied (`cache/budget.go`). Reads of keys, watches and scans each have a share, so a flood of one kind does not starve the others. It replaces the count of histories for each step. On a keeper's own connections two scans run at a time, since thousands of busy goroutines starve the loop just as well.

**Tests.** `TestAStepServesOnlyItsShareOfScans` and `TestScansAndHistoriesWaitTheirTurnUntilTheirDeadline`.

**Cost.** A scan that gets no turn in time is refused with `STALE`. A keeper's own apps scan on two processors at most.

**In `cases/`:** `limits/scans-depose-keeper`.
