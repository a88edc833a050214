# A gateway with a full disk stopped a merge

**Found by** a model-run tester of disks.

**How it showed.** Two sites met through one node, whose disk was full. One island formed, but neither side ever got the other's writes.

**Cause.** A parcel moved only when the relay fetched it for itself, and a node with a failed disk fetched nothing.

**Fix.** Such a node offers each neighbour what the others offer (`internal/feed/gaps.go`), passes a want on unchanged, and serves the answer from its shelf (`internal/merge/relay.go`).
It also asks for the recent batches that its neighbours name.

**Test.** `TestAMergePassesThroughAGatewayWithAFullDisk`.

**Rejected.** Letting it fetch for itself. It has accepted batches that it could not write, so it does not lack them and cannot build a parcel of them either.

**In `cases/`:** `disks/full-gateway-blocks-merge`.
