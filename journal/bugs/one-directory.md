# A new node never heard of absent ones

**Found by** a model-run tester who worked from other systems' public bug reports. A node that joined during a split, or had its disk replaced then, took its island for the whole mesh.
As host it erased the absent site's losers. As the only node with a radio it never dialled that site. It said "All is well", and called the other side's saved writes `NOT_SAVED`.

**Cause.** A node learnt of a peer only by having it in view. The roll made up for that with each member's count of missing nodes, which ended when those members were retired.

**Fix.** The directory is replicated (`view/entries.go`). It goes ahead of the adverts on a new link, so no view exists without it, and it is saved in the same file as the standing that lets a node lead.
That replaced the messages for tenures. An answer to a roll now counts only if its node's directory equals the host's, and absent nodes are counted by name.

Sending the whole directory on each link would be about 25 kB at 400 nodes, five times a hello. So neighbours compare 16 sums, and leave out what the members' adverts say, and all addresses if they have met the same nodes.
A digest in each advert was the other choice; each new node would then have made 400 adverts flood.

**Tests.** `TestANewcomerMissesAbsentNodesFromItsFirstViewAndFindsThem`, `TestANodeThatOnlyOneHasMetBecomesKnownToAll`, and `TestNewNodesThatReplaceASiteStillMissTheOtherOne` in the simulator.

**Cost.** 137 bytes each way when a link opens or a directory changes, and 9 in each advert. Nothing in calm.
In one run each of `TestTwelveSites -full`, before and after, all traffic was 552 and 627 MB, of which digests were 1.4 MB and entries none. The cold start took 660 and 680 ms, and heals 165 to 175 and 160 to 185 ms. The saved peers have a new layout, and the old one is still read.

**In `cases/`:** `one-host/new-gateway-never-merges`, `merges/new-host-ages-absent-site`, `operating/new-node-hides-split`, `count-once/not-saved-after-replacement`.
