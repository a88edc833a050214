# A restored collection kept a later deadline, and vanished

**Found by** a model-run tester of the operator's tools.

**How it showed.** A hash with no deadline was backed up, and then got one. `restore --overwrite` and `import` both reported success, and the hash then expired. In reverse, a present hash did not get the file's deadline.

**Cause.** `ATOLL.LOAD` gave its deadline only to a key that had no value, in every mode.

**Fix.** Unless the mode is `FILL`, the command ends with an op that sets or removes the deadline. It is in the same request, so no deadline can pass between the two, and hosts of 0.4.0 can run it.

**Test.** `TestARestoreGivesTheFilesDeadlineUnlessItKeepsTheKey` tries five types, three modes and five changes since the backup. The case is `restore/restored-hash-keeps-a-later-deadline`.

**Cost.** One more entry in the log for each command, which has up to 500 members. Members that the file lacks now share the file's deadline.
