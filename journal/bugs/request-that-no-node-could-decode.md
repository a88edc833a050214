# A request that no node could decode closed links

**Found by** a model-run tester of plain use (`test/cases/plain/command-that-no-node-can-read.py`).

**How it showed.** `ATOLL.ONCE` of a transaction with exactly 1,024 ops, or `ATOLL.STOCK` with 64 KiB of names, closed each link that it was sent over. Six nodes changed their host 16 times in 15 s.

**Cause.** The app's node had limits of its own, kind by kind. They missed two that the decoder has.

**Fix.** `record.CheckRequest` has the decoder's limits. Every command passes it, and gets `ERR`. Every request passes it again as it enters the node's front, so a chore that is too large also fails alone. The cost is three comparisons of lengths for each op, twice.

**Tests.** `TestNoCommandMakesARequestThatCannotBeDecoded` gives extreme arguments to every entry of the command table, bare and under an ID, and decodes what is accepted. `TestOnlyAnUpgradedMeshGetsARequestOfOver1024Ops` has the transaction.
