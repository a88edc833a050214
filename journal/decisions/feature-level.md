# Upgrades with no stop: wire versions and the feature level

**Problem.** Every release changed one wire version, and nodes that differed did not link. Twelve sites cannot be stopped together. New data types make it worse: an old node must never be sent a record that it cannot read, however long it has been away.

**Wire.** A probe and both halves of the handshake carry four bytes: the oldest and newest wire version, the level read, and the mesh's level. That settles one link. It does nothing for a message that crosses several, so those follow the level, except that adverts and survey reports may grow at their end, and unknown kinds up and down the tree are passed on and ignored. Before, an unknown kind closed the link to the neighbour that had only relayed it.

**The race.** The plain rule is "rise when every known node has said that it reads the level". That word goes stale: a node goes back in one island while the last node is upgraded in another. The second island rises, and at the merge it shuts out a node that did all right, perhaps a host.

| Option | Verdict |
|---|---|
| One round | Has the race. `TestANodeThatGoesBackInAnotherIslandHoldsTheLevel` is that script. |
| Bind a folder as soon as it is upgraded | No race, and no way back. |
| Two rounds: bind once all have claimed, rise once all are bound | Chosen. A bound folder never goes back, so that word cannot go stale. |
| The same, but bind only while all nodes are in view | The time in which a node is bound and the level has not risen shrinks to milliseconds. But 400 nodes may never all be on at once, and the level would need an operator. |
| Unbind when a node is seen to go back | Needs rounds tied to a set of builds, and still blocks when a node vanishes. Not built. |

The cost: with an upgraded site out of reach, the others are bound and the level has not risen. The status says so.

**Where claims travel.** In adverts they would cost every advert, and not reach other sites from leaves. In directory entries they would end the saving by which members' entries are never sent. So they have a message of their own: all at a link's start, and changes every 50 ms. A claim that says no more than the level is dropped, so a mesh of one release sends two bytes for each link and nothing else.

**Two traps.** Empty nodes of a later release that meet only each other know of no older node. So only a node that follows a host binds or rises. And a later format looks like damage to a replay, so the folder's level is checked before any other file is read.

**Measured.** Eight processes in three sites, each with an app that never retries, through 10 restarts with one site cut off for 7 of them: 20,272 increments, none failed, and the total was exact.

**A fault found on the way.** Four more bytes in a welcome shifted one seed of `TestASoundPathIsNotThin`. The unchanged code failed it on 7 seeds of 150: a starved peer's path was called thin. An ack's word that its packet had lain in a socket counted only if it also gave a round trip, and after a freeze that packet has often been given up. The test's network never reported that wait either, as the kernel does. Reporting it alone left 7 of 150, and with every ack's word counted, 0.
