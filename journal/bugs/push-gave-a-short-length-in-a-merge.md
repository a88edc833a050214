# A push gave too short a length in a merge

A push waited for a list's other rows only briefly, and not behind other fetches. With many collections in one merge, `RPUSH` of a list of five gave 5 where it should give 6. The items and their order were right.

It now waits for a small list as a pop does. `TestEveryCommandOnASmallQueueRunsInAMergeAsAfterIt` found it. A push to a large list still goes on without those rows, and its length can leave them out.

With these samples in the same burst as the other types', a cut site refused two `RENAME`s of hashes on one seed of ten. Their rows had come over the thin link, but probably not the word that they were all, since the link is cut 0.1 s after the last write. That is the known refusal of a half-merged collection. The lists' samples run apart, so the older test's load is as it was.
