# The guards against held and resent writes refuse honest ones (open)

**Found by** a model-run tester of the fixes to clients. All three came with the fixes for writes that a dropout holds up or has resent.

| Case | How it shows | Cause |
|---|---|---|
| `commands-run/dropout-refuses-pools-increments` | After a dropout of 1 s, 19 to 27 increments of a pool on one key get `UNCERTAIN w:resent`, and do not run | A connection that is back claims the attempt of one that is still waiting |
| `commands-run/lost-handshake-refuses-scripts-write` | A script that closes its sending side gets `TRYAGAIN` after a lost SYN-ACK: 1.6% of writes at 2% loss | Such a connection counts as 2 minutes old, so the script's own last run is its rival |
| `commands-run/busy-node-refuses-slow-scripts-write` | Likewise, 19 times in 20, once the node has written 100,000 other keys since the script connected | The table of forgotten keys fills up |

**No fix was built, and the old ones are not undone.** They end a lost write and a double count, which are worse than a refusal.

**Leads, and why they were not taken.** Letting only a newer connection claim would miss a pool that resends on an old one. The count of retransmissions would bound the handshake, if the kernel counts those that it could not send; that was not checked.
