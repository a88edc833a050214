# An uncertain pop or `DEL` spoilt a member's later increment

**Found by** a model-run tester with a record of all requests (`record/uncertain-removal-beats-later-member-increment`).

**How it showed.** After an uncertain `ZPOPMIN`, a saved `ZINCRBY` ended in the history. After an uncertain `DEL`, `HINCRBY 5` brought back the deleted 40, but not the other fields.

**Cause.** Neither command names a member, so the row had no floor. And a `DEL` writes no row for the increment to count on.

**Fix.** A row has the floor of its collection. Its first such increment [notes](../decisions/pins.md) the write that it has replaced. If a delete has taken that write, and has not seen the increment, the row counts from nothing.

**Test.** `TestAWriteAfterADoubtMergesWithOthersAsUsual`.

**Cost.** About 15 bytes in such a row, by its encoding.
