# A cache of the host's site went back on a write that had not left it

**Found by** [the fix for a cache's crash](crash-forgot-what-was-shown.md), which left it open.

**How it showed.** The site's link failed, a cache read a new value, and crashed. It started among the outposts, which stand in for its keepers, and gave the value from before.

**Cause.** An `OK` waited for another site, and a read did not.

**Fix.** The keeper holds back a cache's read that shows such a write, by the rule of an `OK` (`role/cache/offsite.go`). If it gives up after 0.8 s, or the other sites are further behind than that, its message says so. The cache then takes the outposts off its disk before it shows that message. Pages of scans and watches, and histories, wait whenever any write is on its way.

**Tests.** `TestACacheOfTheHostsSiteThatCrashesAsItsLinkFailsDoesNotGoBack` and `TestOnlyReadsOfUnsentWritesWaitAtTheHostsSite` fail without it.

**Cost.** Reads through a cache of the host's site, in ms of virtual time, with the next site 24 ms away and 2% loss. Each is the worse of two seeds, with 4,000 reads. Reads and writes pick keys alike.

| Keys and writes | p50, p90, p99 before | After |
|---|---|---|
| 100,000 keys, Zipf 0.8, 5,000 writes/s | 4.1, 4.7, 5.7 | 4.1, 5.1, 30.6 |
| 5,000 keys, Zipf 0.99, 1,000 writes/s | 4.0, 4.7, 5.9 | 4.2, 28.3, 31.8 |
| One key, 1,000 writes/s | 4.0, 4.6, 5.6 | 28.4, 30.7, 38.4 |

The median write took 41 ms before and after. Keepers' own apps and other sites do not wait. On a satellite, such a read waits for its round trip. The keeper looks each key up twice, which was not measured.

**Other options.**

- Let no outpost stand in ([the patch](../decisions/no-outpost-stands-in.patch), which applies before this fix). No read waits. But after one power cut the site's caches refuse until a keeper of theirs is back, and two tests of a site's start failed, with waits of over 5 s.
- Let the caches' keeper apply a batch only once it has left the site. Reads would be 24 ms older, and no slower. That is the one to try next. It was not built, since that keeper may be the relay or have a duty, and its lag would count against its health.

**A wrong guess.** I first took the keeper's samples of the other sites' lag as they were. They leave out the epoch's own batches unless an `OK` waits, so nothing was held, and every cache gave up its outposts.

## An outpost spoke before it synced

If the outposts lost their power within those 25 ms, and the cache too, it started among them and gave the older value. `TestACacheOfTheHostsSiteDoesNotGoBackIfTheOutpostsCrashWithIt` failed so.

An outpost now syncs each batch at once, and speaks afterwards. A slow keeper is no outpost. Each `OK` at the host's site waits for one more sync, and two keepers sync as often as the host does. In virtual time, at 200 writes a second through a cache, the median went from 39.4 to 39.8 ms with syncs of 0.5 ms, and from 52 to 59 ms with syncs of 5 ms. Two words, one for an `OK` and a later one for a read, would not do: a write through a cache shows its value too.
