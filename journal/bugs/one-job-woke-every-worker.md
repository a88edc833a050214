# One job woke every worker, and a burst passed the early ones (2.11)

**Found by** model-run testers of limits and of the clients.

**Seen.** With 6,000 idle workers, about 1,000 of 1,500 pushes were saved in 15 s. A burst of 400 jobs skipped 280 early workers. After `IFLOST`, a pop hung in silence.

**Cause.** Each connection had its own watcher, and tried by itself after a second. The host dropped a line that had been passed for a second, even as it moved. And the node hid refusals that would never end.

**Fix.** A node's line has one watcher, and calls its first client. The host drops only a line that stands still. A pop ends with `TRYAGAIN` at its connection's ceiling. See [the decision](../decisions/workers-wait-in-lines.md).

**Tests.** `TestAJobThatIsKeptForAnotherNodeWakesFewClients`, `TestALineThatMovesSlowlyKeepsItsOrder`, `TestABlockedPopEndsAtItsConnectionsCeiling`, and in `jobs/`: `thousands-of-idle-workers-choke-a-queue`, `burst-of-jobs-passes-blocked-workers` and `blocked-pop-after-iflost-hangs-in-silence`.
