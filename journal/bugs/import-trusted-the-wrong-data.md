# An import copied the wrong data, or hid what it left out

**Found by** a model-run tester of assumptions, and one of field work (row 3.3).

**How it showed.** It copied database 0 for `/3/` and `?db=3`, and old values from a cut-off replica. Without `INFO` it said nothing of other databases. It left stocks unnamed. All gave exit code 0.

**Cause.** Two parsers read the address, and each cause had its own way to be reported, or none.

**Fix.** One parser reads it, and refuses what it does not know. A cut-off replica is refused. All else goes through `Shortfall`, which names it and fails the run.

**Test.** `TestAnImportCopiesTheDatabaseThatIsNamed`, `TestAnImportSaysWhatItCouldNotCheck` and `TestAStockThatIsLeftWithAnotherTotalIsNamed`.

**Cost.** A user without `+info` gets a whole copy, and exit code 1.
