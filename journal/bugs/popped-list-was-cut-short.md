# `ATOLL.POPPED` left jobs out, and listed finished ones (2.9, the host's side)

**Found by** a model-run tester of limits.

**Seen.** A node died while twelve workers took jobs of 50 kB. The list had ten, and did not say that it was cut. A job that a repeat had finished was listed too.

**Cause.** The list was one answer of the host, of up to 512 KiB. A repeat did not close the first try's taking.

**Fix.** The app's node gets the list in pages, and gives all of it or an error. Any try's receipt drops the job's cell, whoever else [holds](../decisions/holds.md) it.

**Tests.** `TestEveryHeldItemIsListedForAWeek`, `TestPoppedGivesAllItsPagesOrNone`, and `test/cases/jobs/popped-list-hides-jobs-past-512-kib`.
