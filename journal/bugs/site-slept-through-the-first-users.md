# A site that slept through a mesh's first change of users served `default`

**Found by** reading, after [the fix for later changes](paused-site-served-a-deleted-user.md).

**How it showed.** In the simulator, on 4 seeds of 4. A site paused for 0.9 or 1.5 s, and lost its packets for 0.3 s more. It served `default` after `default off` was confirmed.

**Cause.** A node that knew no user ignored its host's word that members were silent. It also ignores stalls under 1 s, which the confirmation waited out, but not the time that the link then needs.

**Fix.** After a long freeze every node heeds that word. A mesh's first change waits 2 s for a straggler instead of 1 s. By then it has the change, or its split is real.

**Tests.** `test/sim/first_users_test.go`.

**Cost.** That one change can take 2 s. A woken site of a mesh with no users waits as one with users does.

**A site that was off: refuted.** With members absent it gets no host within 2 s of its start, and its nodes wait for that long. The test of that passes without the fix. After 2 s it is a side of a split. If the others made no change it must serve, and it has the same disks and packets if they did.
