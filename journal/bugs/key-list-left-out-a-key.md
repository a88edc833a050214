# A list of changed keys left one out

**Found by** seed 412000189. A keeper served a key without a write of 10 s before.

**Cause.** A keeper that lacks records asks a holder which keys they have changed, and serves the rest. The holder skipped the rows that had not changed since before it had those records.
But a later write of another log had reached it first, with the key's whole state. So the record changed nothing there, the row looked old, and the key was not listed. The keeper that asked lacked both writes.

**Fix.** The holder reads every row (`internal/store/touched.go`). It now judges each state in place, where it used to encode the changed ones in chunks and decode them again.

| One list at 2 million keys, three runs on a busy machine | Before | After |
|---|---|---|
| 300 keys changed | 24 to 28 ms | 201 to 229 ms |
| 200,000 keys changed | 244 to 348 ms | 305 to 368 ms |

The list is made off the loop, once for each merge, and only after a keeper has lacked the records for 1 s. A small merge never asks for it.

**Not taken.** Marking a row as changed when a record changes nothing in it. That would keep the skip, but each parcel would then send such rows again, and a parcel does not even carry a state that a later one has replaced.

**Test.** `TestAKeyIsListedIfALaterWriteOfAnotherLogCameFirst`, which fails without the fix. `BenchmarkTouchedFew` and `BenchmarkTouchedTenth` give the figures.
