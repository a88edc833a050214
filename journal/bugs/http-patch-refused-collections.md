# `PATCH` could not change a collection's deadline

**Found by** a model-run tester of the clients.

**How it showed.** It gave 400 for a hash, though `EXPIRE` worked.

**Cause.** It sent `GETEX`, which takes only strings.

**Fix.** It sends `PEXPIRE`, or `PERSIST` and `EXISTS` in one transaction. A user who lacks those rights still gets `GETEX`. Trying `GETEX` first would have used up the request's idempotency key.

**Test.** `TestPatchChangesTheDeadlineOfEveryType`.

**Cost.** During an upgrade from 0.4.0, an old and a new node send different commands. So a `PATCH` that is repeated on the other one, under the same key, is refused.
