# A repeat under an ID ran twice just after a heal (4.3)

**Found by** a model-run recorder of clients' requests. An audit had seen it once before.

**How it showed.** 36 to 45 of 60 pushes, repeated at the other side's node after both sides named one epoch, were in the list twice.

**Cause.** An ID's notes come only with the parcel. The host excused them for 25 s, as it does a read, and took the ID for new.

**Fix.** The host asks the other side's holders about the ID, as it does for a key's state. The answer names the records that have notes of it. A new ID then runs, and any other waits until the host holds those records. No timer decides, and the list of young records that requests carried for IDs is gone.

Waiting for the list of changed keys would have been one line. But that list starts a second late and can take many on a thin link, so every write of the Go client would have been refused meanwhile.

**Cost.** In a merge, until that list has come, a write under an ID waits one round trip to the other side. Increments did already. A true repeat gets `TRYAGAIN` until the parcel has come.

**Tests.** `TestARepeatJustAfterAHealWaitsForTheOtherSidesRun`, `TestAnIDWaitsForWhatAnySideHasNotedOfIt`; the case `repeated-push-runs-twice-after-a-heal`.

**A further cost, which a tester of this fix found.** A write waits only 1 s for that answer. Where the round trip with its queues is longer, new IDs are refused until the list has come: 12 s at 1.2 s and 2 Mbit/s.
The fix stays, since a doubled push is worse. The case `new-ids-are-refused-in-a-merge-over-a-long-link` is expected to fail. An ID that its client says it has never sent could skip the question.
