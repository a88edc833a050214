# A rough trim was refused for good

**Found by** a model-run tester of plain use. In a script, or with a long key, `XADD MAXLEN ~` always got `ERR` once some thousands of entries were due.

**Cause.** It took 10,000 entries whatever room its request had left, and was then taken back whole.

**Fix.** A removal that may stop short takes only what fits the bytes and steps that are left. That also holds for `XGROUP DESTROY`.

**Test.** `TestCommandsWithinTheLimitsAreNotRefusedForGood`. **Cost.** None.

**In `cases/`:** `plain/rough-trim-refused-for-good`.
