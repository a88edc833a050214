# Members that a merge brought gave no event

**Found by** a model-run tester of recorded runs (`test/cases/record/merged-members-give-no-event.py`).

**How it showed.** A hash was written just after a heal. Its other side's fields came later, and listeners' copies stayed wrong.

**Cause.** The write brought the merged head ahead of the rows. Only a change of the head was logged.

**Fix.** A row that changes behind its head logs a change of its key, unless one is still unread. It costs nothing while nobody watches, and one test for each row otherwise.

**Test.** `TestARowThatComesBehindItsHeadIsAChangeOfItsKey`.
