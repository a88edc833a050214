# A keeper that came back behind stopped the reads of its site's caches

**Found by** a model-run tester of freshness: `test/cases/short-outage/caches-use-lagging-keeper`. After a cut of 12 s, caches went back to the keeper at once, and refused every read for 8 s.

**Cause.** A cache judged keepers by their standing, which is made for elections. "Lapsed" covers both a keeper that is far behind and one that is only held down, and it ranked above being the standby.

**Fix.** A keeper advertises whether it lags (`cache/fitness.go`), and `cache.Fit` is the one test for a source. It ranks above sparing the host and the standby. A keeper that lags sends its own apps to a fit one of its site.
Time with no host does not count, or all would lag in an election and their caches would go to the new host. One that lags repeatedly rests, since its caches may be what slows it.

**The same mistake elsewhere.** In the simulator, a keeper that paused for 1 s in every 2.5 s never lagged, so its caches went back each time: 143 of 400 writes were uncertain, against 5 for a kill.
One whose syncs took 800 ms made writes wait 1.6 s. Both now count towards a rest, which left 26 uncertain, from the first two pauses.

**Tests.** `TestCachesKeepAwayFromAKeeperThatKeepsStumbling`, `TestAKeeperThatReturnsBehindCostsNoReads` (reads are refused without the fix), `TestACacheTakesAKeeperThatLagsForALostOne` and `TestAKeeperThatKeepsLaggingRestsForLonger`.

**Cost.** A byte in each advert, and an advert at each change. If the standby and the third keeper both lag, the host serves the site's caches.

**Left.** Writes that a keeper has taken when it falls sick may be refused or end `UNCERTAIN`, for up to 3 s. One that is only short of processor time, and keeps its links, is left only once it is 2 s behind.

**Not done.** Ranking "ready" first. A keeper that is held down would then send caches to the host, and it takes 3.5 s to stop being ready.
