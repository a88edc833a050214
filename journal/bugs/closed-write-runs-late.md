# A closed connection's write ran after a stall, and replaced the app's next

**Found by** a model-run tester of clients (`test/cases/sessions/closed-write-replaces-later.py`), in 18 of 18 tries.

**How it showed.** A node is paused. An app with a timeout of 0.5 s sends `SET k old`, gives up, closes that connection and sends `SET k new` on another. The node wakes and says `OK`, and `k` is `old` for good.

**Cause.** The node looked for a closed connection only if its input was over 1.2 s old. Even then it ran the first write, since a client that closes only its sending side looks the same.

**Fix.** Each request polls its socket and goes to the loop under one lock (`server/gone.go`). So it starts before all that its client sent after closing, or not at all. A reset drops it. After a FIN the kernel's times tell the two kinds of client apart: one that gave up closed some time after it sent. This replaces `dateAbandoned` and its 1.2 s.

**Test.** `TestAClosedConnectionsWriteDoesNotStartAfterAShortStall`.

**Cost.** One `poll` for each request with writes. A client that sends and closes its side at once gets `TRYAGAIN` if the node was over 250 ms late.

**Wrong guesses.**
- A poll with no lock leaves a gap: the process can stop between the poll and the start.
- Under TLS the closing alert is data, so the kernel's times say that the client closed as it sent. There the length of the last read stands in for the wait. That errs on the side of refusing.

**Second round.** A model-run tester of the fix found two faults.
- A pipeline of 260 kB still ran (`test/cases/sessions/closed-long-pipeline-replaces-later.py`). Its FIN waited in the client's kernel, behind the data. The server now notices stalls of the process (`server/pulse.go`). After one, a connection with over 32 KiB has its next write refused, and the rest wait until that reply is taken. The test is `TestAClosedConnectionsLongPipelineDoesNotStartAfterAStall`. A stall of under 250 ms still lets such a pipeline run.
- Under TLS the length of the last read took idle time for a stall, so a client that closed its side was refused with no fault (`test/cases/commands-run/tls-half-close-refused.py`). The pulse replaces that guess.
