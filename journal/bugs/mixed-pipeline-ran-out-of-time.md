# A pipeline that read and then set each key lost half its writes

**Found by** a model-run tester of clients.

**How it showed.** On a keeper 40 ms from the host, 100 pairs of `GET k` and `SET k` ended with about 50 refusals.

**Cause.** A write waits for an earlier read of its key, and a read ran only at the front of the queue, behind every earlier write. So each pair took a round trip to the host.

**Fix.** Once a write has had to wait for a read, the connection's reads run ahead of earlier writes to other keys, and their replies wait in the queue (`server/early.go`). Reads keep their order, and none passes `ATOLL.OUTCOME`. Other pipelines run as before.

**Tests.** `TestReadingAndThenSettingEachKeyTakesOneRoundTrip`, and the older `TestPipelineMatchesASerialRun`.

**Cost.** In such a pipeline a read may miss what another client wrote before the pipeline's earlier write to another key. It is still at most 2 s old.

**Still slow.** A read of a key that the pipeline has written waits for that write. If a later write then waits for that read, or for one behind it, the pair costs a round trip.

**In `cases/`:** `commands-run/short-mixed-pipeline-refused`, `commands-run/pipeline-that-reads-its-writes-is-refused` (open).
