# Five smaller findings of the last audit

They come from [the audit](../decisions/audit-of-users-streams-and-carrying.md) and the [second reading](../decisions/second-reading-before-the-release.md).

## Mended

- **A blocked `XREAD` gave nil when a merge had refused its last try.** Nil says that there are no entries. It now gives that refusal, and the exception for merges is gone. It still waits through a merge for as long as its time lasts. `TestABlockedReaderWaitsOutAGapButNotAStaleNode` expected the nil, and now checks both endings. That change made the Go client's `Follow` end once a merge had refused its stream for longer than `RetryFor`. Behind 1 Mbit/s, 2 of 10 followers with 5 s ended so, and none of 10 with 15 s. `Follow` now asks again after a merge's refusals. Going on after every `STALE` would hide a node that is cut off.
- **`addAhead` searched a page of changes as if it were sorted.** A search can miss a key there, but never find a false one. So a watcher could hear of a change twice, and nothing was left out. Scans were right, since their pages are sorted (`TestAPageOfChangesGainsOnlyTheKeysThatItLacks`).
- **An HTTP request waited for the users before its own time began.** Behind a round trip of 1.2 s, a starting node refused after 4.4 s. The wait now counts against the command's time, which gives 2.4 s (`TestTheWaitForTheUsersIsPartOfARequestsTime`). Dropping the wait would serve the status to a revoked user. A deadline in the HTTP layer would turn clean refusals into `UNCERTAIN`.

## Not changed

The audit's records were gone, so both causes are inferred from the simulator.

- **Missed messages.** On the audit's mesh, a restarted node published every 10 ms to 15 subscribers, in 32 runs of 10 or 14 s. Two runs lost messages for 20 and 50 ms, as the node took back the host's duty. One lost some for 20 ms with no election, 0.35 s after a site's gateway had started. The manual allowed the first, and now names changes of route too. The audit's eight came 7 s after a restart, which fits a host's return after probation. Closing the gap needs messages to be kept and sent again, which is what streams are for.
- **Missing keys with different versions.** All missing keys share a version, which each round of freeing raises. After 1,500 deletes it rose about three times a second, and nodes differed by a round for under 0.4 s. From 8 s on, all 14 nodes agreed, caches too. A comparison that takes seconds sees different rounds, so it must read such keys again.
