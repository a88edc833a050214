# One node with a short age removed history for all

**Found by** a model-run reading of what the manual admitted.

**How it showed.** The host's `--history-age` alone counted. A node with a mistyped one, or the only node with one, removed every older loser for good as soon as it was elected, even by a cut-off site.

**Fix.** Each advert carries its node's age. A host uses the longest that it saw in its last round of all known nodes, and none at all counts as the longest. After a start it removes nothing until it has made such a round.

**Test.** `TestAShortAgeOnSomeNodesRemovesNothing`, which failed before.

**Cost.** A mesh that set the age on only some nodes stops removing history until all have it. An advert grows by 1 to 5 bytes.
