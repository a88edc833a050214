# A stock with many corrections hung every host

**Found by** a model-run tester of the known issues.

**How it showed.** 3,000 takes had run on both sides of a split under the same IDs, and were corrected. After the next heal each host in turn stood still and was deposed. No key was saved in 90 s.

**Cause.** The host looks at 512 IDs in each tick. For each it joined the key's two siblings again, with all their corrections. A join sorted the tallies, and inserted the ledger's lines one by one.

**Fix.** A look joins each key once. It stops after 8 MiB of states, or once its ops would log 1 MiB, so that many such keys cannot add up to the same stall. Both joins now take one pass.

**Test.** `TestLookingForTwinsJoinsAKeyOnce`: one look took 154 MB before. In the case `known/corrected-stock-hangs-every-host`, the longest wait is now 0.1 s.

**Cost.** None. Reading a stock with 4,000 corrections in two siblings went from 2.6 to 0.8 ms (`BenchmarkCorrectedStock`).

**Left.** Each take still logs the whole ledger. With 4,800 corrections, two pipelines of 1,000 takes got about 100 a second, and another key once waited 2.6 s.
