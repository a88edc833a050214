# An emptied set revived expired members

**Found by** a model-run tester of collections.

**How it showed.** A set was emptied by `SREM`. In a later split the north made it again and let it expire, and the south added a member. The north's member came back for good. The fix for renewed collections had caused this.

**Cause.** An emptied head's records stay live in the next one, so that its removals still count. They expired in the north, and the south's head passed for a renewal.

**Fix.** A head that follows an emptied one names those records as expired too, and only others show a renewal. A head with no member renews nothing.

**Test.** Two stories of `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `types/emptied-set-revives-expired-members`.

**Cost.** One more range in such a head for each log that has written it.
