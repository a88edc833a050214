# An import tore streams, moved groups on and prolonged deadlines

**Found by** a model-run tester of assumptions, and one of users' reports (row 3.3).

**How it showed.** A capped stream came with a hole. A group that was set back missed entries. Over a thin link, expired keys came back.

**Cause.** Pages were not checked against one moment. The oldest pending entry was taken for the place of a group. A time to live was counted from its arrival.

**Fix.** Pages count only with a proof that the key has not changed. A group takes the lower of its two places. Times count from the request.

**Test.** `TestAKeyThatChangesBetweenItsPagesIsNotTorn`, `TestAGroupThatWasSetBackMissesNoEntry` and `TestASlowAnswerProlongsNoDeadline`.

**Cost.** A large key that changes is read twice.
