# Just after a split, pops and scripts ran on older members than their app had saved

**Found by** a model-run tester of the clients (`test/cases/mesh/new-host-runs-scripts-on-old-members.py`). 0.4.0 refused there, and [a fix](cut-merge-stopped-a-queue.md) caused it.

**How it showed.** An app renewed a lease behind a thin link, which then failed. Its sweep of old leases removed that one, and a script counted on an old field. A cache that changed sides did the same.

**Cause.** A node remembers the rows that its writes name, and gives them to a new island some seconds after a split. A command that picks its own rows carries none of them, and nothing made it wait.

**Fix.** Such a command, and any removal of a member, now needs a source with all the rows that the node remembers of its key: their records, or the gifts (`internal/role/cache/traces.go`). Reads use the same rule. It replaces a narrower check at the host. A write whose rows a split has taken is refused at once, so that the gifts do not queue behind it.

**Test.** `TestNoCommandPicksItsMembersBeforeItsNodeHasGivenItsOwn` failed in all four forms without it.

**Cost.** Those commands get `TRYAGAIN` until the gifts have ended, usually within 3 s of the election. On a cache that has left keepers with over 2 s of newer writes, that lasts until the heal, as for its reads.
