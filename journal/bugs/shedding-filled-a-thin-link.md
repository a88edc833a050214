# Shedding losers filled a thin link

**Seen.** Seed 6 of `TestRetriesInStorms` began to fail after an unrelated change of timing. A mended mesh left an outcome `UNKNOWN` for three questions in a row. No answer was wrong.

**Cause.** The host was archiving ten losers of 49 KB. That chore shared the pace of the rescue of orphans, which never falls below 128 KiB a second. One node lay behind 1 Mbit/s with 5% loss, which seemed to carry about 40 KB a second. It fell 6 s behind, and the roll call that settles an outcome waited for it.

| Tried | That seed |
|---|---|
| Revert the change of timing | Passes, but `TestStreamsLoseNoReaderThroughCutMerges` then fails on its seed 1: a reader gets `STALE` at 50 s. Not traced |
| Rest the pass when a survey finds a keeper behind | Fails. A survey leaves with its batch, so it finds nobody behind until the next |
| Batches of a quarter of a second | Fails: the least pace is still above the link's |
| Those, and a least pace of 32 KiB a second | Fails: the first survey doubles it, and the node is 1.2 s behind |
| **Those, and 16 KiB a second** | Passes |

Nobody waits for that chore, and it gains pace by the same steps as before, so a fast mesh loses little. Those steps are 48, 88 and 138 KiB a second, so a thin link is still overfilled until a survey finds the lag. The figure was chosen on this one seed. The rescue of orphans keeps its pace, since backups wait for it, and can fill such a link in the same way.
