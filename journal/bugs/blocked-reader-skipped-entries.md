# A blocked reader with no keeper got no error, and skipped entries

**Found by** a model-run tester of clients (`test/cases/clients/blocked-xread-silent-without-keepers.py`).

**How it showed.** On a cache that was cut off from all keepers, `XREAD BLOCK 0` from `$` waited in silence. After the heal it never got the entries that were added meanwhile.

**Cause.** A blocked reader waits out any refusal while its node has a host. Its `$` was then read anew at each try.

**Fix.** It gets the refusal if no keeper can serve it, or if its first try is refused while it has `$` or `+` for its place. So a reader that starts from `$` in a merge can now get `STALE`.

**Test.** `TestAReaderWithNoPlaceYetDoesNotWaitOutAGap` and `TestABlockedReaderIsToldThatNoKeeperIsInReach`.

**Cost.** That `STALE`.
