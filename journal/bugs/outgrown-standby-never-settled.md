# `status --wait` never ended on a standby that was too small

**Found by** a model-run tester of the store's limit, and [left open](small-relay-filled-the-store.md).

**Cause.** A node with a duty and no whole copy counted as about to become a keeper, though an outgrown one never will.

**Fix.** It is settled once its epoch is open. The warnings that make a stop unsafe, such as `one_copy` and `unmirrored`, still fail the wait.

**Test.** `TestAnOutgrownStandbySettles`, which was an expected failure. **Cost.** None.
