# A keeper that had served through another could not go back to its copy

**Found by** a model-run tester of the core.

**How it showed.** A site restarted, served 10 MB through the far site's keeper while it caught up, and lost its radio. It then refused everything but `SET` for the whole split. After even one such read, a lone keeper refused `ATOLL.PEEK`.

**Cause.** When such a node forgets states that it has served, it demands of every later source all that the present one holds. Its own copy did not hold that. `ATOLL.PEEK` looked only at the served states.

**Fix.** A node with a whole copy keeps the states that lie beyond that copy, and demands only what the copy holds. `ATOLL.PEEK` reads the copy for a key that it does not remember.

**Test.** `TestAKeeperThatServedMuchThroughAnotherStillServesFromItsCopy`.

**Still open.** It can keep 2 MiB of such states. If apps have read more of the *changed* keys than that, it still refuses until the heal, since it cannot tell which keys would go back.

**In `cases/`:** `short-outage/restarted-keeper-refuses-peek`, `short-outage/restarted-keepers-refuse-split`.
