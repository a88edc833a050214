# Records stayed young beside their standby

**Found by** a sweep of new simulator seeds: 411001400, at 20654ad.

**How it showed.** A flapping radio kept a keeper from a saved write. Its host died, and the site was cut off for good 2.02 s after the write. In the merge the keeper served without it.

**Cause.** Once the host has left the view, a record falls due only if an account lists it. The standby stayed in the view, but no such account came from it. So the record stayed young, and then passed for the other side's.

**Fix.** While the standby is in view, the epoch's own records count as in reach.

**Test.** `TestRecordsFallDueWhileOnlyTheStandbyIsInView`. With the fix the seed passes on its own commit.

**Cost.** A few more records are due at such a merge.
