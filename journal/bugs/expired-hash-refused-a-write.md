# An expired hash refused a write

**Found by** a model-run tester of plain use. [Shelves](write-after-an-expiry-erased-a-renewed-member.md) caused it, and no release had it.

**How it showed.** While a node was away, a hash of 500 fields of 9 kB expired. An `HSET` of those fields got `ERR too much old data` every time. A write over one expired field of 64 KiB listed a conflict, with no merge.

**Cause.** Old values beyond 512 KiB in a request, or too long for a shelf, were archived as conflicts. Those counted towards the request's 2 MiB.

**Fix.** Shelves that do not fit go ahead of the request in batches of their own, as other old data does, and count towards no limit. A shelf may be 16 KiB longer than a value, so it holds any member. To leave such shelves out would have brought the loss back.

**Test.** `TestAWriteOverMuchExpiredDataRunsAndKeepsItForARenewal`, and the cases `plain/expired-hash-refuses-a-write` and `types/large-renewed-fields-outlast-a-write`.

**Cost.** While a node is away, a request over more than 512 KiB of expired members runs three times, and waits until they are logged. The host holds a copy of them meanwhile. Reading a record takes one more comparison for each value, which was not measured.
