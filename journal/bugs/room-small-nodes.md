# Nodes too small for the store stopped new keys, or their own reads

**Found by** a model-run tester of the store's limit, on real processes. The limit itself brought all five.

| Case | How it showed | Cause |
|---|---|---|
| `limits/small-relay-stops-all-new-keys` | A small cache that linked two sites made the whole island refuse new keys. | Every node that followed the feed counted for the limit, even with no copy. |
| `limits/small-site-returns-store-full` | The same for 2 s, whenever a site of small caches came back. | The same. |
| `limits/outgrown-site-wedges-mesh` | Small keepers that the store outgrew in a split kept their old copies, refused reads, and stopped new keys everywhere. | A copy goes only once it has the whole merge, which these decline. |
| `limits/outgrown-relay-never-reads-again` | Such a keeper, if it linked two sites, refused reads for good. | It served from a copy that could not catch up. |
| `limits/ids-fill-empty-store` | A store of one key was full. | Remembered IDs count towards the size, and the error did not say so. |

**Fix.** A node with no whole copy, or an outgrown one, counts for the limit only once its own store has reached its room.
An outgrown keeper is treated like one with a failed disk: it reads through another keeper, and does not wait for the merge before it gives up its copy.
The error names IDs when they are a quarter of the store.

**Tests.** `TestANodeWithNoCopyLimitsTheStoreOnlyByWhatItHolds` and `TestARefusalNamesIDsThatFillTheStore` in `room`.
`TestASiteThatWasOutgrownInASplitReadsAgain` and `TestAnOutgrownKeeperThatLinksTwoSitesReadsThroughAnother` in `sim`.

**Cost.** An outgrown keeper never sees the merge's winners, so it cannot list a loser that only its copy would have shown. It still waits until host and standby hold all its writes.

**On the way.** The first guess for the site was that endless fetches kept it from falling idle; `owesRescue` alone was the cause.
The relay's test passed without the fix until the relay had a site of its own.

**Fixed later.** [That loser](outgrown-keepers-dropped-a-loser.md), [the IDs](ids-filled-the-store.md), and [a relay that kept all that it carried](small-relay-filled-the-store.md).
