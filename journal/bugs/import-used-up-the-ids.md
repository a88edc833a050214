# An import of many hashes used up the island's IDs

**Found by** a model-run tester of the operator's tools (`ops/import-of-hashes-uses-up-the-islands-ids`).

**How it showed.** After about 860,000 hashes, every app's `ATOLL.ONCE` got `TRYAGAIN` for 10 minutes.

**Cause.** The Go client gave each `ATOLL.LOAD` an ID, though it is harmless to repeat.

**Fix.** It goes bare, and the loader repeats an uncertain one, as it does `ATOLL.FILL`.

**Test.** `TestABulkLoadTakesNoID`.

**Cost.** After a fault, a plain restore may count a collection that it wrote as kept. It says so.
