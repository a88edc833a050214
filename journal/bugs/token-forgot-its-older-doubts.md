# A token protected only its last 64 doubts

**Found by** a model-run tester of the order of writes.

**How it showed.** A long pipeline ended uncertain, and its app moved to another island. For all but the last keys, the uncertain write won the merge over a later increment, `DEL`, `PERSIST` or `HSET`.

**Cause.** A full token dropped its lowest floor.

**Fix.** It keeps the highest of the floors that it drops, with no name. A host applies that to every key of the session, while a write through a node that the session has left can still turn up. Earlier releases take it for one more key's.

**Test.** `TestATokenProtectsMoreKeysThanItNames` failed in all four stories.

**Cost.** In that time, the session's writes to other keys also come after whatever another island wrote before that floor. So its increments count on such a `SET`, and its `DEL` of a missing key leaves a marker.

**Option that lost,** on paper. Refusing those writes would last for as long as the node that was left is off.
