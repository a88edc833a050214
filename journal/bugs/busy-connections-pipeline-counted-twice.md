# A busy connection's slow pipeline counted twice after a kill

**Found by** a model-run tester of clients, with go-redis at its defaults (`count-once/busy-connections-slow-pipeline-counts-twice`). 0.4.0 has it too.

**How it showed.** A pooled connection had counted for over 4 s. Its node was killed in the middle of a pipeline that took over 250 ms. The resend ran whole, with no `UNCERTAIN`.

**Cause.** Such a connection dropped each increment 250 ms after its reply, though the rest of its pipeline was still owed. A resend is known by its start. Any connection also dropped them all after 0.6 s with no reply.

**Fix.** Both times count from the pipeline's last reply. A connection that has owed replies for 4 s is a stream, and drops them as before.

**Test.** `TestABusyConnectionKeepsAllOfAnUnfinishedPipeline`.

**Cost.** A connection that seldom runs dry keeps up to 4 s of increments, at 8 bytes each, as a new one always has. After a fault, that many new ones can be doubted if they look the same.
