# A chore renewed an expired stream

**Found by** a model-run tester who checked a record of clients.

**How it showed.** A stream expired in a split, and was begun anew. After the merge its old entries were back, with no deadline, though no app had written on the other side.

**Cause.** The idle side's host had tended the stream. A chore's head was disregarded after a `DEL` of all that it rested on, but not after an expiry.

**Fix.** It is disregarded then too, and its rows count as expired.

**Test.** `TestAChoreRenewsNoStream`, and the case `record/idle-site-brings-an-expired-stream-back`.

**Cost.** It needs feature level 2.
