# Two pops in doubt each left their job to the other

**Found by** a model-run tester, minutes after [takings](../decisions/pops-keep-their-jobs.md) had landed. The rule was older than those.

**Seen.** Two islands each popped one job, and neither answer arrived. After the heal it was in neither its list nor `ATOLL.POPPED`. `test/cases/clients/two-pops-in-doubt-lose-their-job.py` repeats that.

**Cause.** A job did not go back if its row had a second write, which was taken for a worker that had it. That write could be a pop in doubt too, or a putting back.

**Fix.** It stays out only for another's tomb, and not if that pop's note is still open. The first to give it back replaces both tombs, so the second finds the job in its list, or taken by a later pop. If that other note is open only because its node has died, the job can run twice, as after any split.

**Tests.** That case, which failed before, and `TestAnItemThatTwoIslandsHaveTakenGoesBackUnlessAClientHasIt`.
