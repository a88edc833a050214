# `WATCH` missed a key that was made, deleted and freed

**Found by** a model-run tester of transactions, by reading.

**How it showed.** An app watched a missing key, or read its version. Another set and deleted it, and the marker was freed. The transaction or the `ATOLL.SETIF` then ran.

**Cause.** A missing key's version rises with the floor, so any such version matched any key with no sibling.

**Fix.** The host compares the version's time with the table of freed deletes. That is bounded by the floor, so a version that was just read always holds, even after the clock was set back. The empty version still stands for a new key, as the manual says, so `WATCH` sends zeros in its place.

**Test.** `TestAConditionOnAMissingKeyNoticesAWriteThatHasBeenFreed`.

**Cost.** Keys share the table's slots. If 10,000 others are deleted and freed between the read and the write, about 1 such write in 20 gets a needless nil, by calculation. A condition on a missing key takes two more lookups, which was not measured.
