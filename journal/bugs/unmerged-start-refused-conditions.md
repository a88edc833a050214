# A mesh that started unmerged served only plain `SET`s

**Found by** a model-run tester of the operator's tools, and left open by [the first fix](unmerged-start-stopped-all-writes.md): `test/cases/short-outage/cold-start-refuses-conditions`.

**How it showed.** For as long as the merge took, every read, increment and condition was refused, even of keys that neither side had changed.

**Cause.** Two rules were older than the lists of keys. A host that lacked due records ran no write that depends on its key. And it called no proof sure, so no node that had just started took its word.

**Fix.** Such a write already brings its key's state from the nearest holder, so the host runs it. A request that went without says so, and is refused.
A proof names what its host still owes, and is sure if that is all it lacks. Reads then go by the list of keys, as on any keeper that restarts in a merge. An `MGET` does too.

**Test.** `TestAMeshThatStartsUnmergedSavesPlainSetsAndGuessesNothing` now requires reads, locks and increments on keepers and a cache before the merge ends.

**Cost.** One byte in each proof. Keys that have yet to come cannot be read until they do. Scans, restores, dismissals and `ATOLL.OUTCOME` still wait for the merge.
