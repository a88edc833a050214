# A node that crashed went back on its last 2 s

**Found by** reading, for a cache ([left open here](returns-with-less.md)), and by a model-run tester of the core for a keeper behind a thin link (`test/cases/core/keeper-behind-thin-link-goes-back-at-restart.py`).

**How it showed.** An app saved 3. Its node crashed, started in an island that lacked the write, and gave 0.

**Cause.** A node that serves through another saved what it had shown up to 2 s late, and nothing in an island with no keeper.

**Fix.** It saves a bound ahead (`internal/role/cache/lenders.go`). Results wait until its disk names their epoch, and the keeper whose copy they came from. The next run serves its own apps once it has met those keepers, or that epoch's host or standby. A polite stop [saves exactly what was shown](stop-was-saved-as-a-crash.md) instead.

**Tests.** `TestACacheThatCrashesAsItShowsAValueDoesNotGoBackInAnotherIsland`, `TestACacheOfTheHostsSiteThatCrashesInASplitDoesNotGoBackAtAnother` and `TestAKeeperThatCrashesBehindAThinLinkDoesNotGoBackOnItsWrite` fail without it.

**Cost.** The first answers from a new keeper or in a new epoch wait for one save of `meta`. A node that crashes and starts without those nodes gives only a plain `SET`, and keys that were set since.

**Rejected, on paper.** A bound in record numbers is always above what the keepers have, so a site that lost its power and its link together would refuse on every cache.

**Failed on the way.** With lenders alone, the caches of the host's site refused after a power cut until their keepers were back, and two tests of a site's start failed, one with a wait of 5.1 s. So the [outposts](../decisions/offsite-ok.md) stand in for that site.

**Left.**

- Such a cache may have read a value that had yet to leave its site (`TestOpenACacheOfTheHostsSiteThatCrashesAsItsLinkFailsGoesBack`). To close that, reads of keys just written would have to wait for another site too. That was not built.
- A node whose disk has failed or stalled serves on, and saves nothing.
