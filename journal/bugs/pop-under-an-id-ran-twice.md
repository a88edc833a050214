# A pop under an ID gave its job to two workers

**Seen.** A far worker closed during `ATOLL.ONCE id BRPOP`, and its node put the job back. The worker sent the same ID to another node, as the Go client does after a lost connection, and got the first answer. A second worker got the job from the list. There was no split. `test/cases/clients/closed-pop-under-an-id-runs-twice.py` repeats that.

**Cause.** The ID's note and the putting back each promised the job to somebody, and neither knew of the other.

**Fix.** The host orders the two. A repeat leaves a note, after which the job does not go back. A putting back leaves one too, after which the ID pops anew.

**Test.** That case, which failed before, and `TestAPopUnderAnIDGivesItsItemToARepeatOrToTheList`.
