# An expired member became a conflict at its key's next `DEL`

**Found by** a model-run tester of collections.

**How it showed.** A field expired on one side, and the other side set it. After the merge there was no conflict. A `DEL` then listed the earlier of the two values, even if that was the one which it had deleted.

**Cause.** `Head.Lost` took all hidden writes of a row for rivals, whatever had hidden them.

**Fix.** Deleted and expired writes are compared apart.

**Test.** `TestAMemberThatHadExpiredIsNoRivalOfOneThatIsDeleted`.

**Cost.** None.

## At the next expiry

A second expiry did the same, since a head had one set of expired records.

**Fix.** When heads unite, the records that only one side has seen expire are set apart from the other's members (`setApart`). They leave that set if they come back and expire with the rest. A third island can still part two true rivals, and a store that has listed the loser then [keeps it](listed-member-left-the-list.md).

Noting the records of each expiry would have cost bytes in every limiter's head, with no split.

**Test.** `TestOnlyMembersThatWereShownTogetherAreRivalsAfterAnExpiry`.

**Cost.** It needs feature level 2. A head that has had such a merge has up to 16 more ranges.
