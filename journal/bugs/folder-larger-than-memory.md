# A keeper with less memory than its folder needed crashed at each start

**Found by** a model-run stress tester (`test/cases/limits/keeper-restarts-with-less-memory`).

**How it showed.** A folder of 320 MB under a cap of 300 MB ended each start with Go's `fatal error`.

**Cause.** A node measured its memory only after the replay.

**Fix.** It measures first. The replay stops once the store passes what fits, and the node exits with an error that says so. Under caps from 200 to 600 MB, with large values and with 2.5 million small ones, each start either refused or ran.

**Test.** `TestAFolderThatIsTooLargeIsRefusedAndLeftWhole` in `replica`.

**Cost.** A folder within about 50 MiB of the cap is refused though it might have loaded, as is one that needs swap. `--max-store-mib` overrides that.

**Rejected.** Starting as a cache beside the folder. The folder may have writes and losers that no other node has, and nothing would hand them over.

**On the way.** An error from the reader of a chunk counts as damage, and would have set a sound checkpoint aside. The refusal therefore goes around the reader.

**The first limit was too low.** A model-run tester of this fix started a folder of 40 MB under a cap at which 0.2.0 serves it, and the node exited (`test/cases/limits/folder-that-fits-refused.py`).
The limit took off all 48 MiB of working memory, which an idle node does not need. It now takes off about half of that, and the error names `--max-store-mib`. The test is `TestAFolderThatAnIdleNodeCanLoadIsNotRefused`.

**Still open: a narrow band of limits.** That case breaks now and then, and is now an open one. With its 40 MB store, on three cores:

| Build | Starts | Is refused, but a pair served with `--max-store-mib` | Is refused or crashes, and the pair failed with it too |
|---|---|---|---|
| No cgo, as released | 137 MB | 135 MB | 133 MB and less |
| cgo | 220 MB | 200 MB, in one of the case's earlier runs | 200 MB and less |

The guess was that only cgo's stacks were to blame. They take 8 MiB for each thread, which moves the band onto one of the case's steps and makes it vary. But the band is there without them, where no step meets it. A running node maps 123 to 131 MiB from one run to the next, so any limit in that range refuses a folder that might have served, or starts one that may crash. The limit was left as it is, since a refusal names its remedy.
