# One bad byte on each keeper made the store unreadable for good

**Found by** a model-run tester of disks (`test/cases/disks/all-damaged-never-serves`). The manual had admitted the same for a power cut that leaves stray bytes.

**How it showed.** Three keepers each had one byte changed, in different writes. They repaired each other, and then refused every read for ever.

**Cause.** Damage cleared the saved flag that says a copy is whole, and only a whole host could set it again.

**Fix.** The flag stays, and the ledger keeps the damage and a target until the copy is mended. In a partial epoch a copy that was whole is so again once it holds its target and all that the members have (`core/mend.go`).

The ledger trails the logs by 10 s, so its frontier alone is no target: a write that was damaged on every node would be missed. An origin's records are saved in order, so the target is all records up to the last that any file names.
That says nothing if the end of the newest log is gone, so `ReadLog` now tells that apart, and such a copy waits for a whole host. Every keeper has the same last writes, so if all have lost their ends, the writes are most likely lost too.

An unsealed last frame with stray bytes was first taken for one that was never synced. An older test, `TestAKeeperWithARottenLastFrameDoesNotServeTheValueBefore`, showed that wrong: a host that returned among caches served an old value.
Such a copy now waits until every known node is in view. A saved write is on two disks, so it is then missing only if both have lost it.

**Tests.** `TestDamagedCopies...` in `sim`, for copies that must serve and copies that must not; `TestACopyIsRegainedOnlyIfItKnowsWhatItLost` in `replica`. `TestDiskChaos` damages all logs in the middle of its storms.
The `replica` test at first passed six cases for a wrong reason: it wrote to a simulated disk that had crashed.

**Cost.** The ledger's flag has two more values, in format 5. A damaged node logs its damage and writes a checkpoint at each start until it is mended.

**Not taken.** Naming the log's records so far in every frame. It would cover one more case: a write whose only copies, a standby's tail entry and the host's last frame, are both damaged. That judgement was wrong, and [frames now do](lost-frame-of-unknown-extent.md).
