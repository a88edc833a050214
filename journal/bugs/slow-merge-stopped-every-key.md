# A slow merge stopped every key at a healthy site

**Found by** model-run testers of reads (`test/cases/short-outage/thin-merge-stops-main-site.py`) and of the operator's tools (`test/cases/short-outage/restart-in-merge-refuses-reads.py`).

**How it showed.** Two nodes behind a radio of 1 Mbit/s came back with 6 MB. From 25 s after the heal, the main site refused all but a plain `SET`, even for keys that only it had written.
A keeper that restarted in a merge refused every read until the merge's end.

**Cause.** A node knew which records it lacked, but not which keys they had changed. So when [their excuse ended](merge-excuse-had-no-end.md), it could only refuse all keys.

**Fix.** A keeper that has lacked an earlier epoch's records for 1 s fetches the hashes of their keys (`internal/merge/lists.go`). Its `Gate` then bars only those (`internal/fresh/gate.go`).
Each answer to a cache names the missing records that would not have changed it, so the cache's own barrier can pass it. A restarted keeper is served in that way.
The rule that refused a late keeper's writes is gone: they [ask for their key's state](merge-granted-a-lock-twice.md).

**Tests.** `TestASlowMergeStopsOnlyTheKeysThatItBrings` and `TestAKeeperThatRestartsInAMergeServesTheOtherKeys`.

**Cost.** About 2.5 bytes for each changed key on each link, with the live traffic, and a second pass over the changed keys at their holder. With 200,000 of them, one other key in 20,000 shares a hash and is refused with them.

**Rejected.**
- Putting the list at the head of the parcel. A full link carries no parcel, and a third island's list would wait for the second's whole parcel.
- Passing reads to a keeper that has both sides. There may be none, and it is behind the thin link.
- Listing all that an export holds. That takes in the keys written meanwhile, which are the main site's busiest.

**Missed at first.** Model-run testers found two more ways to lack records that were due, and not exempt: a site whose keepers all restart in a merge (`test/cases/short-outage/site-restart-in-merge-refuses.py`), and one that
drops off again early in it (`test/cases/short-outage/second-split-in-merge-refuses-reads.py`; why those records fall due was not traced). The `Gate` now stands in for any listed record, and a restarted keeper serves itself if its host lacks its writes
(`TestASiteThatRestartsInAMergeServesItsOwnKeys`). And `ATOLL.PEEK` gave a barred key the age of the whole copy (`test/cases/fresh-reads/peek-calls-barred-key-fresh.py`). It now gives none.

**Still open.** Scans and watches are refused while any key is barred, since a pattern cannot be matched against hashes.
