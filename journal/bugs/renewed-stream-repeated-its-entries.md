# A renewed stream's reader got its entries again

**Found by** a model-run tester of streams. The fix below was [replaced later](../decisions/stream-readers.md).

**How it showed.** A stream expired in the north and began again, while the south renewed it. After the merge the north's reader got the old entries a second time.

**Cause.** The new stream's first run followed no other. So the join took the old entries for the other side's, and replayed them.

**Fix.** Such a run names the last entry that had expired before it, and the join replays nothing up to that (`stream/renewed.go`). A reader that had not got so far when they expired does not get them either: they were removed first. If the new entries have lower IDs than the old, a reader from 0 could start among them, so all are replayed as before.

A link to the old run was reasoned out and dropped. Readers in a merge wait for the runs that a link leads from, and these may be gone for good.

**Test.** `TestEachReaderGetsARenewedStreamsEntriesOnce`.

**Cost.** It needs feature level 2, and 38 bytes in that run's row.

**Left.** If the new stream is first joined with a third island's, one ID stands for the readers of both. Those of the third must get the old entries, and no node can tell them from the others, so all get them: `TestOpenAReaderGetsARenewedStreamsEntriesAgainAfterAThirdStream`.
