# Rows that a host fetched in a merge stopped other writes

**Found by** a model-run tester of the fix for missing rows. That fix caused it. Writes to 60 streams of 80 kB stopped plain `SET`s for 9 to 13 s on a link of 2 Mbit/s.

**Cause.** Fetches were bounded by their number of rows, and share a class with live writes.

**Fix.** They are bounded in bytes, and rest for half of the time. A command that can do without fetches only 4 KiB. See [the decision](../decisions/whole-collections.md).

**Test.** `TestFetchesLeaveTheLinkToOtherWrites`. **Cost.** A collection with over 32 KiB of changes waits for the merge.

**In `cases/`:** `record/fetches-in-a-merge-stop-all-writes`.
