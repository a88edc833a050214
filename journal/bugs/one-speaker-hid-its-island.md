# One node sent all the beacons, and hid its island from those out of its range

**Found by** a model-run tester of the mesh (`test/cases/mesh/quiet-nodes-keep-two-hosts.py`).

**How it showed.** Two parts of a site kept two hosts for good, though four pairs of their nodes were in range. A newcomer never joined for the same reason (`mesh/quiet-node-never-answers-newcomer`).

**Cause.** The first node to speak silenced the others for ever, and made them forget the strangers that they had heard.

**Fix.** The turn goes round a ring of the nodes' boot numbers, and a node that has heard a stranger goes first. An island still sends about one beacon in 2 s. So if only one pair of two large islands is in range, they meet after about 2 s for each node of the smaller.

**Test.** `TestIslandsMeetByAnyPairThatIsInRange`.

**Cost.** No more beacons than before.
