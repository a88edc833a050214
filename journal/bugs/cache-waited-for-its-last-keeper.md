# A restarted cache refused while its last keeper stayed off (open under load)

**Found by** a model-run tester of [the fix that caused it](crash-forgot-what-was-shown.md) (`test/cases/mesh/caches-refuse-if-one-keeper-stays-off.py`).

**How it showed.** A site lost its power and its link, and one of its three keepers did not start. The other two served, and the caches refused until the heal. They had shown nothing new for 4 s.

**Cause.** A cache's disk named its lender for as long as that was its source, even when the saved bequest covered all that it had shown.

**Fix.** Once what it has seen has not grown for 2 s, its next save names no lender. Results from a copy that the saved bequest covers need none. Any others wait until the lender is named again (`internal/role/cache/lenders.go`).

**Tests.** `TestACacheThatHadShownNothingNewServesThroughAnotherKeeperAfterACrash` fails without it. `TestACacheThatHasRestedNamesItsLenderAgainBeforeItShowsNews` guards the other direction.

**Cost.** After such a rest, the first answer from a newer copy waits for one save of `meta`. In the simulator that read took at most 10 ms with syncs of 0.5 ms, and 790 ms with syncs of 800 ms. Each rest takes two more saves. A disk that fails in a rest names no lender, so it bounds nothing that is shown afterwards.

**Tried, and failed.** Ending the refusal once the cache's island has a host and a proof, and so all that its nodes can get. The second test then read `old` after `new`.

**Left.** A cache that showed news in its last 2 to 4 s still waits (`TestOpenABusyCacheThatCrashesRefusesWhileItsKeeperAndItsHostAreAway`). 0.4.0 served there, and could go back.

No rule at the start can close that. Take two runs that end in the power cut. In one, the lender has just synced a batch, and the cache has shown it, while the other keepers had yet to sync it. In the other, that batch never came. The disks that start are the same in both, and the key's old value is wrong only in the first.

So something must be synced before each new value is shown. Neither way was built:

- The lender waits for a second keeper of its site. That takes a message for each sync, and keepers put syncs off for up to 25 ms.
- The cache logs the new states itself. That is a sync on its own disk for most answers under load.
