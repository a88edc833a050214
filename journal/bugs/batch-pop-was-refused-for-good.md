# A pop with a count was refused for as long as its backlog lasted (2.8)

**Found by** a model-run tester who followed users' reports.

**Seen.** With 600 jobs of 1 kB waiting, `LPOP jobs 1000` got `ERR`, and so did each later one. Under an ID, 100 jobs were too many.

**Cause.** An answer may have 512 KiB, or 64 KiB under an ID, and a query that passed that was refused whole.

**Fix.** A pop gives the members that fit, from its own end, and at least one. In a script, or before another read in a transaction, it takes half of the room that is left.

**Tests.** `TestAPopWithACountGivesWhatFits`, and `test/cases/jobs/batch-pop-is-refused-under-the-stated-limit`. `SPOP` with a count of 11,000 is no longer among the refusals that must undo a transaction, since it now succeeds.
