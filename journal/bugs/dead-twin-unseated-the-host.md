# A copy that had just exited unseated the host

**Found by** `TestCopiedFoldersMeetTheirMesh`, once adverts had grown by a few bytes.

**How it showed.** A copy of the host lost its duel and exited. Its neighbour then joined the mesh, and the host changed twice.

**Cause.** That neighbour still had the copy's advert, with a higher number than the host's. It replaced the host's for about 40 ms, and the standby sometimes opened an epoch in that time.

**Fix.** The question that asks a member to show itself now carries the other island's number, and the member numbers its advert well past that.

**Test.** That one. In its log the standby's view lost the host in 7 runs of 10 before, and in none after.

**Failed on the way.** Going just past that number left half of them, since the copy had issued more adverts before it exited.
