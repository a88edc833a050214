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

## A member of a set

An uncertain `SADD` survived the app's `DEL`, since a head names the records that it deletes, and nobody on that side knows the add's.

| Option | Verdict |
|---|---|
| The other island's whole head loses, as a hash's does | Hours of its later adds would go to the history. On paper. |
| The node adds a removal of each member in doubt | A token has only hashes, so it would fail on another node. On paper. |
| The head's time of deletion hides the rows that are stamped before it | Chosen. Hashes had that field already. A host stamps new rows no lower. |

Hidden rows become conflicts, since some may be other apps' saved adds. One that a later `DEL` meets before it is archived is just deleted. A stream keeps its rule: a `DEL` removes only what its side had.

`TestADelOfASetBeatsItsNodesUncertainAdd` was the open test. The property test of collections now also has histories in which each `DEL` follows a doubt, and 3,000 of those passed.

About 1.5% of storms then failed, since their judge took a listed member of a set for a lost one. It now accepts one that is stamped below the floor of an uncertain write to its key, and no other.
