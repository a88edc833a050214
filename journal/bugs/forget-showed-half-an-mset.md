# After `atoll forget`, `MGET` showed half an `MSET`

**Found by** a model-run tester of the operator's tools: `test/cases/whole-reads/forget-shows-half-mset`.

**How it showed.** A split had cut a merge short, and `MGET` was rightly refused. The operator forgot the other site's nodes, which still ran. `MGET` then gave the half.

**Cause.** With no node absent, a copy takes what it lacks to be gone for good. Forgotten nodes do not count as absent.

**Fix.** For tears, a folder counts [until it is written off](unaccounted-folders.md), as it does for outcomes.

**Test.** `TestForgettingASiteShowsNoPartOfItsWriteUntilItIsWrittenOff`.

**Cost.** After a node is retired or emptied, `MGET` decodes its keys' states until `atoll forget --lost`, as it does in a split. After that write-off a half is shown, since the rest is lost.
