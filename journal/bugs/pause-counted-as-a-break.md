# A peer's pause counted as a break, and put off a failover (open)

**Found by** `TestTheSeedOfARepeatedEpochNumber`, in which a write waited 5.48 s.

**Cause.** The standby was paused for 0.9 s, so its link to another site dropped and came back. Such a link expects another break for 3 s, and then outlives 2.1 s of silence. The standby died within that time, and the host froze. The other site's view lost them 1.2 s late.

**Tried.** A node that wakes answers all the probes that have lain in its socket, which shows that the path was up. Clearing the break on those answers mended a script that had failed on 6 of 6 seeds.
In this seed no such answers come, so from the far end the pause looks just like a break. It was not kept.

**Fix.** A node that has just woken says so on each new link, which then expects no further break (`TestACrashSoonAfterAPauseIsSeenAsSoonAsAny`).

**A wrong guess.** The new host called again for a better standby just as it began on its backlog. Holding that until it had ordered for 1 s gave 5.47 s, and a patience of 3 s gave 5.26 s. Neither was kept.
