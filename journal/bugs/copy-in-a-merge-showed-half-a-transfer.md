# A key that was copied in a merge showed half of a transfer

**Found by** a model-run tester of the core. The south had moved 5 of 100 from `depot` to `tank`. After `COPY tank spare` in the merge, `MGET depot spare` gave 100 and 5. `RENAME` and scripts did the same.

**Cause.** A write took over only the ties of the key that it wrote.

**Fix.** It also takes those of the keys that its request has read, as far as they belong to a merge. No list of keys clears such a tie, since its record changed another key.

**Test.** `TestAValueMadeFromHalfATransferIsNotReadBesideTheOtherHalf`. **Cost.** Such a key cannot be read beside others that the merge may change, until it has.

**In `cases/`:** `core/copy-in-a-merge-shows-half-a-transfer`.
