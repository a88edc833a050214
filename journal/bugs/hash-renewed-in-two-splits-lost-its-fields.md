# A hash that was renewed in two splits lost its fields

**Found by** a model-run tester of the core.

**How it showed.** A login with one conflict expired in the north during each of two splits, while the south renewed it. After the second it was gone, with no history.

**Cause.** The host kept the first expired head as the one whose rows wait for the floor, even after the rows had come back. At the second expiry that head was in the floor, so the host ended the rows at once. A tidying op that was on its way when a key expired did the same.

**Fix.** A revival voids that note. A tidying op says how many records had expired when it was made, and ends nothing if more have.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, `TestAnOpThatWritesNothingLeavesAnExpiredRow`, and the case `core/hash-renewed-in-two-splits-loses-its-fields`.

**Cost.** None.
