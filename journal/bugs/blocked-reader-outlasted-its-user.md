# A blocked reader outlasted its user

**Found by** a model-run tester of users and guards (`test/cases/guards/blocked-reader-outlasts-its-user.py`).

**How it showed.** `XREAD BLOCK 0` stayed connected after `ACL DELUSER`.

**Cause.** Rights were checked only at each try.

**Fix.** They are also checked between tries.

**Tests.** `TestABlockedReaderEndsWithItsRight`.

**Cost.** None.
