# A limited user's backup did not say that it left keys out

**Found by** a model-run tester.

**How it showed.** A backup by a user with `~pub:*` looked like a whole one.

**Cause.** A scan hides the other keys, so the command never met one.

**Fix.** It asks for a random key with the backup's prefix, and warns if that is forbidden. That tells nothing of which keys exist.

**Tests.** `TestALimitedUsersBackupSaysSo`.

**Cost.** One read.
