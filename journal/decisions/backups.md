# A backup is made and restored by a client

**Problem.** A backup must work on a running mesh, through a keeper or a cache, and bring back values, counters and
conflict history, into the same mesh or a new one.

| Option | For | Against |
|---|---|---|
| Copy a data folder | Exact | Needs a stopped keeper. Restoring it into a live mesh undoes nothing, since deletes and newer writes win. |
| Send a parcel of states, and restore it as a merge | Keeps versions; packing 2 million keys takes 0.4 s | The same, and a cache has no states. The file would follow the store's format. |
| **Scan and read; restore by writing** | Chosen. Any node will do, a restore is saved like any write, and it can undo a delete. | No single instant, and new versions. 2.2 s on a keeper and 17 s on a cache. |

Only the last was built and timed; the 0.4 s is from the store's benchmarks at `38adedc`.

History needed a write of its own, `ATOLL.ADDCONFLICT`. A losing counter is listed as a total, without each origin's
share, so it returns as a stand-in that gives way if the original turns up. `SET … NX` for each key would have taken one
retry ID a key from an island's bounded supply, hence `ATOLL.FILL`.

**The worst gap.** Reading one key's history a round trip, eight at a time, backed up 200,000 conflicts in 7.5 s on a
keeper and 52 s on a cache. Pipelined, it takes 5.4 s and 14 s. The first pair ran over emulated links and on a busier
machine, so not all of the gain is the pipeline's.

**Spreadsheets.** The usual guard, an apostrophe before `=`, cannot be undone safely: another program's file may really
start a cell with one. A third column says which rows were guarded. 32 awkward values went through LibreOffice to a
workbook and back to a semicolon CSV unchanged, with no formula in the workbook. Excel was not tried.

**Replacing a file.** A backup, an export or a carried file replaces an existing one only with `--force`, since that one may be the only copy. Nothing was measured.
