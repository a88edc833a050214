# A member under an empty head left the conflicts until it was archived

**Found by** seed 26382 of `TestCollectionsMergeTheSameInAnyOrder`.

**How it showed.** A score had lost to another site's `ZREM`, and the host had then emptied the head. That site's `DEL` came, and hid the `ZREM`. The score was not listed from then until the host had tidied its row.

**Cause.** With its rival hidden, the score counted as shown, though its head was empty. The host archives such a stray, but a listing did not know that.

**Fix.** From feature level 2 it is listed as it will be archived (`Head.Strands`). Only a row whose own winner is a removal counts, since in a merge an empty head can come ahead of its removals.

**Test.** That seed is now always run. 40,000 histories passed.

**Cost.** None.
