# The removal of a last member gave only `del` (2.13)

**Found by** a model-run tester of assumptions.

**Seen.** A queue that was kept drained gave no `lpop` event. Redis sends that, and then `del`. The same held for `HDEL`, `SREM` and `ZREM`.

**Cause.** A head has one event, and one that showed nothing always had `del`.

**Fix.** Such a head keeps the removal's event, and the log of changes gets both.

**Tests.** `TestNotificationsOfCollectionsAreValkeysBytes`, and `test/cases/jobs/last-pop-of-a-list-gives-no-pop-event`.
