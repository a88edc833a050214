# A backup failed in a merge of over 70 s

**Found by** a model-run tester, as a lead from the code. With 11 MB behind a link of 1 Mbit/s, a backup failed after 70 s. It now ends well after 111 s.

**Cause.** The command waited a minute for the merge, and then went on with a warning. But a node refuses listings once a merge is 25 s old, so the backup failed with `STALE` after its 10 s of retries.

**Fix.** The minute starts anew whenever more chunks have come than ever before. A transfer that stands still, or keeps starting again, ends the wait as before.

**Test.** `TestAJobOnAllKeysWaitsForAMergeWhileItMakesProgress` in `cmd/atoll`. It also covers a node that learns of a merge only by serving, as after a start.

**Cost.** A backup, export, import or restore can wait as long as the merge takes.
