# An aged conflict returned when its hash expired

**Found by** a model-run tester of storage.

**How it showed.** A field's conflict was removed by `--history-age`. The hash expired, and the conflict was listed again.

**Cause.** The listing of a hidden row left out the horizon.

**Fix.** It applies it.

**Test.** `TestAnAgedConflictStaysGoneWhenItsHashExpires`, and the case `storage/aged-conflict-returns-when-its-hash-expires`.

**Cost.** None.
