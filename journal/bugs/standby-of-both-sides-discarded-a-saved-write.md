# A standby of both sides discarded a saved write

**Found by** reading, after [a related fix](a-saved-write-was-discarded-under-a-dropped-number.md). A model-run reader of the tests then showed it in the simulator, in 6 seeds of 6, with the standby's small files slowed by 100 ms. It was not tried on real processes.

**How it showed.** A node was standby before and after a split, crashed with its new host just after a write was saved, and restarted on the old host's side. It discarded that write, and served the older value until the new host came back.

**Cause.** A standby discards what its old host dropped, unless `meta` says that it has followed a later epoch. It confirmed that epoch's writes before `meta` said so.

**Fix.** A node that may have stood by for another host confirms nothing until its disk names the new epoch.

**Test.** `TestAStandbyOfBothSidesDiscardsNoSavedWrite`, which fails without the fix.

**Cost.** The first write of such an epoch waits for one write of `meta`.

**Rejected.** Waiting so in every epoch. A host that stays knows what it has dropped and reused, and most merges keep their host, when the disks are busiest.

**My first fix stopped some meshes for good.** It waited for a *higher* number on the disk, but two islands' epochs can have the same one. The whole simulator suite passed, and the next sweep failed 12 seeds of 2,000, four of them for ever.
It now waits for the followed epoch's own number (`TestTheSeedOfARepeatedEpochNumber`). Where the numbers were equal, the disk could not tell the epochs apart, so the discard remained possible there.

## Equal numbers, closed later

**Fix.** `meta` (version 8 of its state) and each entry of the dropped list name the whole epoch. A node also follows no lower epoch after a restart, where it used to compare numbers.
An older `meta` gives only a number. The node then keeps its tail against every epoch with that number, so a tail that was really dropped just before an upgrade merges as the other side of a split does.

**A second hole, found by reading.** "A host that stays knows what it has dropped and reused" was too wide. A sealed host may report its drop to another caller, whose island lists it, and then open an epoch of its own that reuses the numbers.
An opening now says whether its host went straight on (`Opening.Continues`), and only then does the standby skip the wait. So a merge that keeps its host still waits for no file.

**Tests.** `core/discard_test.go` plays the hosts of one real node, since a script of a whole mesh cannot choose its epochs' numbers. With the comparisons by number and by host put back,
`TestAStandbyDiscardsNothingThatItConfirmedInALaterEpoch` fails in both new cases. Neither was tried on real processes.
