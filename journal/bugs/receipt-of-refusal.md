# ATOLL.RECEIPT named the epoch of a refused write

**Found by** a model-run tester of clients (`test/cases/count-once/receipt-of-refused-write.py`).

**How it showed.** After a change of host, an ID that was reused for another command got `ERR`. The receipt then named the new epoch, which had ordered no write of that connection.

**Cause.** The receipt was set for every request that a host had answered, before its guard's verdict was read.

**Fix.** Under an ID, only an attempt that ran sets it. A repeat leaves it alone, since its write was ordered by an epoch that the answer does not name.

**Test.** `TestOnlyAnAttemptThatRanGivesAReceipt`.
