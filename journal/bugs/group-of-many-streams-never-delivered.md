# A group that read many streams never got an entry

**Found by** a model-run tester of plain use. `XREADGROUP COUNT 1` always got `ERR` once the next entries of its streams had 512 KiB between them.

**Cause.** Each stream gave its first entry whether or not that fitted.

**Fix.** Only the first stream that has an entry must give one. The others do if it fits.

**Test.** `TestCommandsWithinTheLimitsAreNotRefusedForGood`. **Cost.** None.

**In `cases/`:** `plain/group-of-many-streams-never-delivers`.
