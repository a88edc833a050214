# A node that crashed went back on its last 2 s

**Found by** reading, for a cache ([left open here](returns-with-less.md)), and by a model-run tester of the core for a keeper behind a thin link (`test/cases/core/keeper-behind-thin-link-goes-back-at-restart.py`).

**How it showed.** An app saved 3. Its node crashed, started in an island that lacked the write, and gave 0.

**Cause.** A node that serves through another saved what it had shown up to 2 s late, and nothing in an island with no keeper.

**Fix.** It saves a bound ahead (`internal/role/cache/lenders.go`). Results wait until its disk names their epoch, and the keeper whose copy they came from. The next run serves its own apps once it has met those keepers, or that epoch's host or standby. A polite stop [saves exactly what was shown](stop-was-saved-as-a-crash.md) instead.

**Tests.** `TestACacheThatCrashesAsItShowsAValueDoesNotGoBackInAnotherIsland`, `TestACacheOfTheHostsSiteThatCrashesInASplitDoesNotGoBackAtAnother` and `TestAKeeperThatCrashesBehindAThinLinkDoesNotGoBackOnItsWrite` fail without it.

**Cost.** The first answers from a new keeper or in a new epoch wait for one save of `meta`. A node that crashes and starts without those nodes gives only a plain `SET`, and keys that were set since.

**Rejected, on paper.** A bound in record numbers is always above what the keepers have, so a site that lost its power and its link together would refuse on every cache.

**Failed on the way.** With lenders alone, the caches of the host's site refused after a power cut until their keepers were back, and two tests of a site's start failed, one with a wait of 5.1 s. So the [outposts](../decisions/offsite-ok.md) stand in for that site.

**Left,** and since fixed for [the host's site](cache-showed-an-unsent-write.md) and [a failed disk](failed-disk-forgot-what-was-shown.md).

- Such a cache may have read a value that had yet to leave its site (`TestOpenACacheOfTheHostsSiteThatCrashesAsItsLinkFailsGoesBack`). To close that, reads of keys just written would have to wait for another site too. That was not built.
- A node whose disk has failed or stalled serves on, and saves nothing.

## Why no rule at the start closes those two

**The host's site.** In one run the whole site loses its power, with nothing unsent. In the other its link fails, the cache shows one more value, and then the power goes. The cache starts at another site in both, with the same disk, and gets the same packets. The first must serve within 5 s, and the second must not give the old value. Refusing in both was the attempt above. What is left is to hold each read of a value until another site has it, which [fails as it does for an `OK`](../decisions/offsite-ok.md): behind a full link those reads would stop with no fault, or else be let go as now.

**A failed disk.** A cache that crashes just as its disk fails, and one that goes on to show newer values first, leave the same disk. An island that it had left by then hears of neither. So it must show nothing while it cannot save. That was tried, by letting no failed disk stand in for a saved lender. The old value was then refused. But a node with a full disk saved no write and read nothing (`TestAKeeperWithAFullDiskServesThroughAnother`), which breaks the 5 s for one ordinary fault, in order to mend a case that takes three. Four more tests of full and hung disks failed too. It was undone.
