# A string's `DEL` beat later adds to a set

**Found by** a model-run tester of collections.

**How it showed.** The north made a set. The south set and deleted a string of that name. The north then added a member. After the merge there was no key, and both members were conflicts.

**Cause.** An add keeps its head's base, and the `DEL` outranked that. Had the south made a set again, only the earlier add would have lost.

**Fix.** If a set's or stream's head has a write that is later than such a `DEL`, the join reads the `DEL` as an empty head of that type, which beats the adds before it (`record/deleted_string.go`). It has the next era of the `DEL`'s base, so that the version rises and a count on the `DEL` stays apart. A stream that follows a string now beats the same streams as the string's `DEL` did.

Raising the head's rank by a pin was reasoned out and dropped: the set would also beat a third island's later hash.

**Test.** `TestAStringsDelBeatsOnlyEarlierAdds`.

**Cost.** The head must have been written at feature level 2. The `DEL` is listed as a conflict.
