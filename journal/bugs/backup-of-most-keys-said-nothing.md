# A backup by a user who may read nearly all keys did not say what it lacked

**Found by** a model-run tester of guards (`test/cases/guards/backup-of-all-but-some-keys-says-nothing.py`).

**How it showed.** With `~[^_]*` it saved one key of two, and gave no warning.

**Cause.** It judged by one random key. No set of probes covers every pattern, and the user may not read its own rules.

**Fix.** It asks the node, with `ATOLL.HIDES prefix`. A node of 0.4.0 still gets the probe.

**Test.** `TestALimitedUsersBackupSaysSo`.

**Cost.** Patterns that cover everything only together, such as `a*` and `[^a]*`, draw a needless warning.
