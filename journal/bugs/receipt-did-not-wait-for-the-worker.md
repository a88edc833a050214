# A job's receipt did not wait for its worker, and a stop dropped it (2.9)

**Found by** model-run testers of assumptions and of public reports.

**Seen.** A blocked worker whose machine had died took the next job, and `ATOLL.POPPED` did not list it. After a clean stop, it listed jobs that had run.

**Cause.** The receipt went on a timer of 1 s from the write, or with the next pop. The kernel takes a write to a dead machine too, and a stop did not wait for the timer.

**Fix.** A receipt follows TCP's acknowledgement. A reply that was never written, or that a reset has answered after the client's close, is released. Any other stays listed. Each key has one queue of errands, and a stop waits up to 1.5 s for it.

**Tests.** `TestAReceiptWaitsForTheClientsMachine`, `TestAStopWaitsForTheLastReceipts`, `jobs/silent-dead-worker-swallows-a-job` and `jobs/clean-stop-lists-done-jobs-as-popped`.
