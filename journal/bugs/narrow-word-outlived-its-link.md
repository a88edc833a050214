# A site left the feed for a link that it did not use

**Seen.** `TestAnIncrementInAMergeCountsItsOwnIslandsIncrements`: the best node never became the host after a heal.

**Cause.** For its first 20 ms, its route ran through a third site, which was behind a full link and said so. That word outlasts a change of parent. So the node left the feed at the first proof over its own idle link, stayed off it through the merge, and stood down when it was elected.

**Fix.** The word lapses when the parent moves from one other site to another.
