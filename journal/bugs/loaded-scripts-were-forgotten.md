# A node forgot loaded scripts, and a transaction could not load one

**Found by** a model-run tester of plain use (`test/cases/plain/loaded-scripts-are-forgotten.py`, `reports/script-load-spoils-its-transaction.py`).

**How it showed.** After 250 other scripts of 10 kB, an `EVALSHA` got `NOSCRIPT` in the middle of its transaction. `SCRIPT LOAD` inside `MULTI` aborted it.

**Cause.** Loaded scripts shared the cursors' shelf, which drops its older half at 1 MiB. `SCRIPT` is a barrier, and a transaction took none.

**Fix.** A loaded script is never dropped. Past 64 MiB, or a sixteenth of the node's memory, `SCRIPT LOAD` gets `ERR`. A transaction hands the sources that it loads to its later `EVALSHA`s, runs `SCRIPT` with its reply, and holds later commands back until then.

**Tests.** `TestALoadedScriptIsNeverDropped` and `TestATransactionLoadsScriptsAsInValkey`.

**Cost.** Scripts can take up to an eighth of a node's memory, where they took 4 MiB. An app that loads new scripts with no end now gets an error.
