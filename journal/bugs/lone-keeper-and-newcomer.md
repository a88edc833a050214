# An ID ran twice, since one absent node was taken to be harmless

**Found by** the design review, as a lead, and then shown in the simulator. A cache passes an `ATOLL.ONCE` increment to its keeper, and loses it. The keeper, now alone, takes in a new node and saves the write.
The cache's retry in the main island runs too.

**Cause.** A doubt was dropped when only one node was absent, because an island takes two. The second can be one that nobody else has met.

**Fix.** An ID carries a hash of the nodes that its app's node knows of, and a host that knows of other ones answers `TRYAGAIN`. So both nodes that save it are ones that the doubter will miss.
Waiting for the one absent node would be simpler, but a retry must go through after the loss of any one node.

**Test.** `TestAnIDThatALoneKeeperHadDoesNotAlsoRunWithANewcomer`. **Cost.** 8 bytes for each ID on its way to the host, and `TRYAGAIN` for those in flight when a node first joins the mesh.
