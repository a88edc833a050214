# A node below its floor could not read what it had just set

**Found by** a model-run tester of the mesh (`test/cases/mesh/crashed-keeper-alone-in-split-refuses.py`).

**How it showed.** A keeper crashed under load, and started as the only keeper on its side of a split. It saved a `SET`, and refused to read or increment that key until the heal.

**Cause.** It may have shown records that its disk lacks, and does not know their keys. That floor barred every command but a plain `SET`.

**Fix.** Every floor has a time. The keeper that checks one now waives it if each key of the command has been set or deleted over a second after that (`internal/role/cache/set_since.go`). That covers every kind of floor, on keepers and on caches. A crashed cache that has not met its lenders also increments a key that it has set since.

**Why the answer is right.** All values in the floor lose to that `SET`, so the key has the value that it would have with them. Stamps that are ahead of the clock raise the time. Collections and histories get no such waiver, since a merge would add to them. `ATOLL.GET` gives the version, and nil for the count of conflicts.

**Tests.** `TestANodeBelowItsFloorServesAKeyThatHasBeenSetSince` and `TestACrashedCacheCountsOnAValueThatItHasSetSince`.

**Cost.** One more lookup for each key, only on a keeper that lacks the floor.

**Left.** Other keys stay refused there. A keeper whose disk was put back by one write, and one that crashed just before that write, have the same disk and get the same packets. The old value is wrong only for the first.
