# A recovered mesh took a returning keeper's keys for freed ones

**Found by** a model-run tester of the operator's tools (`recovered-mesh-drops-a-returning-keepers-keys`).

**How it showed.** After `recover` and 50,000 deletes of other keys, a sound keeper returned, and 1,447 of its 2,000 keys were only in the history.

**Cause.** The exact list of freed keys had room only after a write-off, and a mesh recovered from wiped disks knows of no other folder.

**Fix.** A copy that holds a recovery's mark keeps the list too.

**Tests.** `TestARecoveredMeshTakesNoneOfAReturningKeepersKeysForFreedOnes`, and the case.

**Cost.** Up to a sixteenth of the store's room, or 64 MiB, as after a write-off.
