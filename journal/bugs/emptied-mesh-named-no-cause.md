# A mesh of emptied nodes did not say why it refused reads

**Found by** a model-run tester of the operator's tools: `test/cases/disks/all-wiped-points-away-from-recover`. Reads got `no proof of freshness`. The first fix mended only the advice of `status` and `restore`, and the case lost its check of the read.

**Cause.** Only a partial epoch said `no keeper`, and an island of empty nodes elects no host.

**Fix.** A refused read says `no keeper` if every node of the island is empty. Writes keep their words, since the Go client sends a write without its ID after `no keeper`.

**Test.** `TestAMeshOfEmptiedNodesPointsToRecover` in `cmd/atoll`, and the case with its check put back.
