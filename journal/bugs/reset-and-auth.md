# RESET kept a connection open with no password

**Found by** a model-run tester of limits and guards (`test/cases/operating/reset-dodges-auth-limit.py`).

**How it showed.** A connection that sent `RESET` every 5 s, and never `AUTH`, was open after 80 s. Strangers could hold all of a node's connections.

**Cause.** `RESET` is allowed before `AUTH`, and always started the minute again.

**Fix.** It does so only for a connection that had authenticated. Nothing else sets that time.

**Test.** `TestOnlyStrangersAreClosedForIdling`.
