# An overwrite of another type showed a placeholder, and dropped a write

**Found by** a model-run tester of the operator's tools (`test/cases/ops/overwrite-shows-a-placeholder-and-drops-a-write.py`).

**How it showed.** While `restore --overwrite` put a hash in the place of a string, apps read "(being restored)". A `SET` that was saved then ended as neither the value nor a conflict.

**Cause.** The tool sent three commands, and the second was a bare `DEL`.

**Fix.** `ATOLL.LOAD` takes the key's version, and then does all three steps in one request, or none. That also replaces the lock that kept the tool's own batches apart. The node that the tool talks to must have this release.

**Test.** `TestAnOverwriteOfAnotherTypeIsOneWrite`.

**Cost.** The tool needs an upgraded node.
