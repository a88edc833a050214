# An uncertain collection, or a short-lived value, ended its session's later count

**Found by** a model-run tester with a record of all requests (`record/uncertain-timed-set-ends-a-later-count`), and by the test of all pairs of writes.

**How it showed.** A split left `SET tries 0 EX 2` uncertain. Over 2 s later its app saved `INCRBY tries 5`. After the merge the key was gone. After an uncertain `HSET` of a missing key, the hash won.

**Cause.** A floor has increments count on whatever the write in doubt has left. They cannot count on a collection, and they end with an expired value.

**Fix.** From feature level 2, an increment after such a doubt [pins](../decisions/pins.md) its counter (`record/doubted_count.go`). That rank beats only a collection, and a value that may be the one in doubt and had expired by then. Every other value takes the same rank, and merges as before.

**Tests.** `TestAnUncertainValueEndsNoLaterCount`. `TestNoWriteUndoesItsSessionsNextInAMerge` no longer excepts these pairs. The property test of versions now draws such pins, and passed 30,000 histories. It found that the quick way to read a forked key ignored them.

**Cost.** About 25 bytes in that counter's state, until it is set again. Meanwhile its version changes with each chore, and counts that two sides begin after different deadlines are conflicts. A Go client's lost write takes two of its token's 64 names, unless it is a plain `SET`, `MSET`, `DEL` or increment. Another app's new collection from before the floor loses too.

**Options that lost,** on paper.
- Begin the next era on reading. A third island's renewal would take that back, and lower the version.
- Have the host write the next era as a chore. Until then the key reads as missing.
