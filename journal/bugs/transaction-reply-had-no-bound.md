# A transaction's reply had no bound

**Found by** a model-run tester of plain use (`test/cases/plain/transaction-reply-has-no-bound.py`).

**How it showed.** `MULTI` with 1,000 `CLIENT LIST` gave a reply of 347 MB on a host with 2,000 connections, and the host changed.

**Cause.** Only what keys give was measured.

**Fix.** One loop words every transaction's reply. Commands with no key share 512 KiB there. Each one after that gets an error in its place, and does not run. The other commands have taken effect by then, so they keep their answers.

**Test.** `TestCommandsWithNoKeyCountTowardsATransactionsReply`.

**Cost.** Those errors, past 512 KiB.
