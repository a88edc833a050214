# Each return of the host's site made one more origin

**Found by** `sessions/returning-host-site-lengthens-tokens`: a token grew by 15 characters with each drop, though nothing crashed.

**Cause.** A site that returns with a backlog does not host at once. The incumbent hosts the merged island, and the best node gets its own baton back from its standby. At the handover it inherits the incumbent's too. So the incumbent had none at the next split, and the best node's spares piled up.

**Fix.** A host that goes on with its predecessor's log sends that node one of its spares. The other way, to leave the baton with the predecessor, would have started another log at each handover, and so another run in each stream.

**Test.** `TestAHostThatHandsOverHasALogForTheNextSplit` had 2, 3 and 4 origins after its drops, and now has 2.

**Cost.** One message of about 40 bytes at such a handover.

**The same elsewhere.** When three islands meet, the middle one's host can open an epoch just as its standby answers a better caller. The standby declined, and the baton in that enlistment was lost: 7 or 8 times in 150 drops of `TestLongLifeFigures`, with no crash. It now sends it back (`TestAStandbyThatDeclinesGivesTheLogBack`). After that, 400 such drops added 4 origins. I did not trace those.
