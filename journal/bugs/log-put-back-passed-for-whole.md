# A log that was put back to an earlier state passed for whole

**Found by** a model-run census of this journal: it was the cost of [an earlier fix](hole-passed-for-a-lost-end.md).

**How it showed.** In a test. Beside one bad frame, the copy called itself whole without its last five batches. With no ledger since the earlier state, it noticed nothing at all.

**Cause.** The ledger named records, whose lack a hole could explain, and not the log's length.

**Fix.** In format 7 the ledger has that length. A log also names its own birth time, as `meta` does, and a newest log that is a copy puts the folder in doubt.

**Tests.** `put_back_test.go` in `replica`.

**Cost.** A few bytes in each. Such a node waits for a whole host, or for every known node.

**Left.** An earlier state that is newer than the last ledger, written over the same file of a killed node. The folder is then exactly what a kill at that earlier moment leaves.
