# A log that nobody read took its node out of the mesh

**Found by** a model-run tester of limits (`test/cases/limits/blocked-log.py`).

**How it showed.** Standard error was a full pipe. At its next log line the node stopped saving, and left its island.

**Cause.** The loop wrote its log lines itself.

**Fix.** Lines go through a queue of 4,096. Those that find it full are dropped, and counted in a later line. A stopping node waits 200 ms for the last ones.

**Tests.** `TestANodeStopsThoughNobodyReadsItsLog` and `TestALogQueueCountsWhatItDrops`.

**Cost.** A node that is killed may lose its last lines.
