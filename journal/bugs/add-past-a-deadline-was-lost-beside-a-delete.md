# An add past a deadline was lost beside a delete

**Found by** a model-run tester of collections.

**How it showed.** One site deleted a set, a second let it expire, and a third added to it after that deadline. The add ended in neither the value nor the history.

**Cause.** `countedPast` looked only at siblings with the winner's base, which was the delete's.

**Fix.** It looks at every sibling that has not lost.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `types/add-past-a-deadline-is-lost-beside-a-delete`.

**Cost.** None.
