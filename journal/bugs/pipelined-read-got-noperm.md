# A limited user's pipelined read got NOPERM

**Found by** a model-run tester of clients (`test/cases/clients/users-pipelined-read-gets-noperm.py`).

**How it showed.** `GET k` ahead of `SET k` was refused for "the '' command", and the write ran.

**Cause.** The stand-in for a read that has run early had its rights checked again, and no category has it.

**Fix.** The stand-in needs no rights.

**Test.** `TestALimitedUsersPipelineAnswersAsSingleCommandsDo`.

**Cost.** None known.
