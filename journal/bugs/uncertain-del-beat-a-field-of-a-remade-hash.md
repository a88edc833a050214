# An uncertain DEL beat its session's later HSET, if the hash was made again

**Found by** a model-run tester of the order of writes (`sessions/uncertain-del-beats-later-hset-if-hash-is-remade`). Release 0.4.0 did not have it.

**How it showed.** A split left a `DEL` uncertain, and both sides then set a field. The app's own field was only a conflict after the merge.

**Cause.** The new head outranked the [pinned](../decisions/pins.md) one, and named its base as deleted.

**Fix.** A hash's pin names the write that made it. A hash that was made again beats it only if a delete has seen that write.

**Test.** `TestAWriteAfterADoubtMergesWithOthersAsUsual`.

**Left.** The new head does not say when the delete was. So the field also survives another app's later `DEL`, if the hash is made again before the merge, as in 0.4.0 (`TestOpenAFieldSetAfterADoubtOutlastsAnotherAppsLaterDelete`).

**Cost.** A larger pin. Not measured.

**Since [lives](../decisions/lives-of-collections.md),** a removal keeps its time and its writer, and the time of the last `DEL` that has followed it. So the later `DEL` beats the field. `TestAFieldSetAfterADoubtLosesToAnotherAppsLaterDelete` failed before.
