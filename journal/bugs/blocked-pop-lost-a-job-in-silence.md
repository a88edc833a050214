# A blocked pop lost its job in silence

**Seen.** A far worker's `BRPOP` took a job as a split took the answer, and the host restarted before the heal. The job was gone, the worker got nil, and no node logged it. `test/cases/clients/blocked-pop-loses-job-in-silence.py` repeats that.

**Cause.** The node hid every `UNCERTAIN` of a blocked pop, and relied on the host's memory to put the job back. It hid them because an idle Celery worker polls each second and ends at any error.

**Fix.** A try only looks if nothing says that there is an item: its connection's last pop ran out of time, or it is waiting and has had no notice. Such a try takes nothing, so its doubt is hidden. If it sees an item, one that takes follows at once. A try that takes has its doubt hidden only while the node still serves in the same epoch. Otherwise the worker gets `UNCERTAIN`, and the node still puts the job back if it can.

**Cost.** A busy worker can get `UNCERTAIN` at a split or a frozen host. An idle one pays a round trip for an item that came between two of its polls.

**A wrong first try.** A look that saw an item went on to the command's later keys, and failed on one of another type. The comparison with Valkey caught that.

**Later.** The job was still lost if the host or the worker's node failed next. It is now [kept in the log](../decisions/pops-keep-their-jobs.md). The case demands the job back after the host's restart, and `blocked-pop-outlives-its-node.py` kills the worker's node. Both failed before.
