# A push gave too short a length in a merge

A push waited for a list's other rows only briefly, and not behind other fetches. With many collections in one merge, `RPUSH` of a list of five gave 5 where it should give 6. The items and their order were right.

It now waits for a small list as a pop does. `TestEveryCommandOnASmallQueueRunsInAMergeAsAfterIt` found it. A push to a large list still goes on without those rows, and its length can leave them out.

With these samples in the same burst as the other types', a cut site refused two `RENAME`s of hashes on one seed of ten. Their rows had come over the thin link, but probably not the word that they were all, since the link is cut 0.1 s after the last write. That is the known refusal of a half-merged collection. The lists' samples run apart, so the older test's load is as it was.

## A large list

A push from the far side gave the host's count. After 40 pushes of its own, an app with 49 items was told 11.

| Option | Verdict |
|---|---|
| Refuse, as pops are | Not built. Celery's producers fail at a refusal, and 32 KiB of backlog make a list large. |
| Count the merged list | Not built. Both sides may have popped the same items, so no pair of counts gives it. The host would need every name. |
| Read the length afterwards | Not built. Two pushes could give the same one. |
| The keeper sends its count, and the host adds what it has pushed since | Chosen. |

The reply is now the length that `LLEN` gives at the app's site: the push has come before the merge. Like a read, it can lack what the other side did in the split. It no longer lacks what the app's own side has saved. If neither the host nor the keeper has what a cache has shown, the push gets `TRYAGAIN` until one does. After a cut merge, the host's count is already that of every keeper in reach.

`TestAPushInAMergeCountsAllThatItsSiteHas` failed before. My first version of it had the host's side pop two other items, and was wrong: that small parcel reached the far keeper between two pushes, whose length then rightly fell.
