# An expired member became a conflict at its key's next `DEL` (partly open)

**Found by** a model-run tester of collections.

**How it showed.** A field expired on one side, and the other side set it. After the merge there was no conflict. A `DEL` then listed the earlier of the two values, even if that was the one which it had deleted.

**Cause.** `Head.Lost` took all hidden writes of a row for rivals, whatever had hidden them.

**Fix.** Deleted and expired writes are compared apart.

**Test.** `TestAMemberThatHadExpiredIsNoRivalOfOneThatIsDeleted`.

**Cost.** None.

**Left.** A second expiry still does it, since a head has one set of expired records: `TestOpenAnExpiredMemberBecomesAConflictAtTheNextExpiry`.
