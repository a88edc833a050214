# A deleted key that names written-off records is not freed (open)

**Found by** a model-run tester of write-offs, who watched for 35 s.

**How it showed.** A merge brought a set's head without its rows, and a split cut it short. The far site was written off, and the set was deleted. In the simulator its marker is still there a minute after another set's has gone.

**Cause.** Not traced. Its head names records that no node will get, so the floor may never pass them.

**Fix.** None was tried. It costs one marker for each such key.

**Test.** `TestOpenADeletedKeyThatNamesWrittenOffRecordsIsNotFreed`.
