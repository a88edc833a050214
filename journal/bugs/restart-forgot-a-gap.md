# A restart in a split forgot a gap

**Found by** reading ([left open here](mget-torn-in-a-merge-or-split.md)), and then shown in the simulator.

**How it showed.** A site lost some batches with its gateway, got later ones, and was cut off. After its keepers had restarted, `MGET` showed the later writes without the earlier ones.

**Cause.** The holes of a copy were only in memory.

**Fix.** `meta` has the gaps that a split has left open. A gap in the last epoch's records counts too, since there may have been no time to save it. Other gaps are a recovery's, and still do not.

**Test.** `TestAGapThatASplitLeavesOpenOutlastsARestart` fails without it. Half of an `MSET` was refused already, by its ties.

**Cost.** The refusals of such a split now outlast a restart.
