# An overwrite let newer members expire with no trace

**Found by** a model-run tester of the fixes to storage.

**How it showed.** A hash had a deadline in its backup. It was then made permanent, and got another field. After `restore --overwrite` that field expired with the rest, and was in no history.

**Cause.** [The fix that restores a collection's deadline](restored-collection-kept-a-later-deadline.md) can shorten the life of members that the file lacks.

**Fix.** `--overwrite` first copies those members to the key's history. They stay in the value until the deadline.

**Test.** `TestAnOverwriteListsTheNewerMembersWhoseLifeItShortens`, and the case `storage/overwrite-expires-newer-permanent-fields`.

**Cost.** Such a restore first reads each timed collection's deadline, and the members of those that it will shorten. It keeps a hash of each timed member in memory.
