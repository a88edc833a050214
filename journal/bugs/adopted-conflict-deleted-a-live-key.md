# A restore that wrote no key deleted another island's value

**Found by** a model-run tester of the fixes to merges: `test/cases/backups/restore-of-conflict-deletes-live-key`.

**How it showed.** A backup had a deleted key with one conflict. It was restored in a split, on a side that had never had the key, while the other side had set it. After the heal the key had no value.

**Cause.** Walks find a history only through its key's state. So `State.Adopt` gave a never-written key a delete, stamped with the time of the restore, and that beat every earlier write.

**Fix.** The key gets a state with a context and no sibling. In the join that is a write which is already replaced, so the join and the formats are as they were. It reads as a key that was never written, with the empty version, and watchers hear nothing of it.

**Rejected.** A delete with the stamp 0. It would still beat a counter that was never set, and increments on it would not add to the other island's.

**Test.** `TestAnAdoptedConflictBeatsNoWriteOfAnotherIsland`. Two older tests required that the delete beat the backup's losers. They now require that it beat nothing.

**Left.** A delete that an earlier release's restore has written stays a delete.
