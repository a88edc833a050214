# A flush in a merge left the other side's keys

**Found by** a model-run tester of clients.

**How it showed.** After a heal, `FLUSHDB` at a node that was still getting the merge gave `OK`. Over 100 of the host's 126 keys stayed.

**Cause.** The flush lists its own node's copy. A listing, like any read, may miss what a merge is bringing.

**Fix.** Its listings set `cache.Read.Merged`, and so need every record that the island has, as a session's token would. They wait for those, or are refused until the merge ends.

**Test.** The case `flushdb-in-a-merge-leaves-the-other-sides-keys`, which CI runs.
