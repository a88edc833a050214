# A category brought back a revoked `FLUSHDB`

**Found by** a model-run tester of users and guards (`test/cases/guards/category-brings-back-revoked-flush.py`).

**How it showed.** After `+flushdb`, `-@dangerous` and `+@all`, the user could flush.

**Cause.** A category's grant replaces its revocation, which uncovered the grant by name.

**Fix.** Each edit adds a revocation by name beside every such revocation of a category, with the same clock. Changing the join instead would have made 0.4.0 settle the user differently.

**Tests.** `TestNoCategoryBringsBackACommandThatNeedsItsName` tries every pair of categories in the command table.

**Cost.** A flush that 0.4.0 has already brought back cannot be told from a real grant. `ACL LIST` shows it.
