# A lock that its app had freed came back at the merge

**Found by** reading what [an earlier entry](increment-after-doubt.md) had left. It was then scripted in the simulator, and not tried on real processes.

**How it showed.** `SET lock NX` is saved as the link fails, and is answered `UNCERTAIN`. The app sends `DEL lock` in its own island, which answers 0. After the merge the lock is taken, and nobody will free it.

**Cause.** A `DEL` of a missing key was no write, so nothing outranked the write in doubt.

**Fix.** A plain `DEL` takes the key's floor from its node and its token, as an increment does. With a floor it leaves a marker even if the key is missing. It still answers 0.

**Test.** `TestASetInDoubtDoesNotOutliveTheAppsDelete`: at once and later, through a cache, and on another node. All four fail without the fix.
The drill's checker and the audit now allow such a delete to be a write, after an uncertain write to that key. The checker requires that to be of the same session or node.

**Cost.** That delete is a delete like any other, so it also beats another app's earlier write in the other island, which goes to the history. In one island it would have removed that write too.

**Rejected.** A marker for every `DEL` of a missing key. Apps that clear keys which seldom exist would fill the store, and the manual says that those beat nothing.

**Left.** A failed condition still beats nothing, so a conditional delete does not free such a lock.

That [breaks no promise](late-effects.md).
