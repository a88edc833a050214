# `atoll recover` refused a folder that runs with `--copy-of`

**Found by** a model-run tester of operator tools: `test/cases/disks/recover-refuses-copy-of`.

**Cause.** It opened the folder under the node's ID, where a start uses the ID that the folder was made for.

**Fix.** It takes `--copy-of` from the same places as `serve`, the folder's own settings too.

**Test.** `TestAFolderThatRunsAsACopyCanBeRecovered`.
