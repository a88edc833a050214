# A copy within the limits was refused if its target had the same members

**Found by** a model-run tester of plain use. `ZUNIONSTORE` or `RENAME` of 5,000 members worked once, and then got `ERR`.

**Cause.** The host logged the end of each old member before its new value, which doubled the request.

**Fix.** It leaves that entry out if the old member was deleted and has no loser.

**Test.** `TestCommandsWithinTheLimitsAreNotRefusedForGood`. **Cost.** None.

**In `cases/`:** `plain/store-over-old-members-refused`.
