# Two waits that never ended

Both were found by model-run testers.

**A dead name server.** Each lookup of a seed was cut off after 3 s, and a resolver tries its second server after 5 s. So a new node never joined. Only the lookup at the start now has that limit (`TestASeedIsFoundThoughTheFirstNameServerIsDead`).

**A mesh that is founded anew with its old secret** has its old name, so it took old tokens for its own, and refused them as `STALE` for ever. A running `atoll watch` neither resumed nor ended.
A random name for each founding would be exact, but a joining node has only the secret. A token stands for all that its node held, though. So one that has no record in common with a whole, merged mesh is now called lost, as after a recovery, and that ends a watch (`TestATokenFromBeforeAMeshWasFoundedAnewIsLost`).
The first form also did so in a mesh whose keepers were all emptied, where a sound disk may yet return.
