# New addresses stopped a site's writes for 6 s

**Found by** a model-run tester of the mesh (`test/cases/mesh/new-subnet-stops-writes-over-5s.py`).

**How it showed.** 30 nodes that had only beacons got addresses in another range, as under a new router. They saved nothing for 6 to 7.6 s. With 12 nodes, one change in three gave two hosts for a second.

**Cause.** A node looked at its interfaces every 5 s, in the same loop that looks up its seeds' names. So the nodes came to the new network over 5 s, or later with a dead name server. Those that had missed the first beacons then met at one beacon in 2 s.

**Fix.** The kernel tells the node of each change (`node/interfaces.go`), and seeds are looked up apart from that. On a new network the beacons' period starts at 0.3 s, and grows with the network's age. The case now waits 0.8 s, in four runs of four, so the nodes meet long before a split is real.

**Tests.** `TestANewAddressIsNoticedBeforeTheNextRecheck` and `TestNodesThatGetNewAddressesMeetBeforeTheirSplitIsReal`. Each fails without its half of the fix.

**Not built.** The tester proposed that every node dial each stranger as it hears one. One replayed beacon would then draw a probe from every node.

**Cost.** An island that misses a node sends about three more beacons on a new network. With 400 nodes that start together, that is 413 in place of 403.
