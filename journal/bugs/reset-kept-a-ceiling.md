# `RESET` left a ceiling and a refused token

**Found by** a model-run tester of clients (`test/cases/commands-run/reset-keeps-ceiling-and-token.py`).

**How it showed.** After `ATOLL.SESSION IFLOST`, or a token from across a split, a pooled connection refused all its next user's writes, in spite of `RESET`.

**Cause.** `RESET` kept all of the session, so that no key goes backwards.

**Fix.** It ends the ceiling, and drops a token that the node cannot honour. What the node has shown stays, and so do the floors.

**Test.** `TestResetDropsACeilingAndATokenThatIsRefused`.

**Cost.** A session that sends `RESET` must bring its token again.
