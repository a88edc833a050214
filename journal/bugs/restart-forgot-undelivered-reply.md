# A restart forgot an increment whose reply was not delivered

**Found by** a model-run tester of clients (`test/cases/count-once/restart-forgets-undelivered-reply.py`). A kill between the parts of a slow pipeline was known (`test/cases/count-once/kill-cuts-second-pipeline.py`).

**How it showed.** The network dropped a reply, and the node was stopped or killed. The resend counted again.

**Cause.** The file dropped an attempt when its reply was written to the socket. A kill and a stop each had a rule of their own, and a slot held only four starts.

**Fix.** One function says what a client may resend if the process ends now (`ifCut`): its pipeline, while that lacks a reply or may go on within 0.25 s, and any increment whose reply is not acked. A timer looks again every 50 ms until that is settled. An attempt can span slots. A file of the last release is still read.

**Tests.** `TestAReplyThatWasNeverDeliveredIsInDoubtAfterAKillOrAStop`, `TestAKillBetweenThePartsOfAPipelineLeavesItAsOneAttempt` and `TestAPipelineThatHasEndedLeavesNothingForAKill`.

**Cost.** A client whose increment was answered just before a kill can get one `UNCERTAIN` for its next equal one: within about 0.1 s and a round trip, or 0.3 s for a pipeline of over 512 bytes. A client on the node's own machine is spared the first, since its ack counts as missing only after 0.25 s. A stop takes up to 0.15 s longer.

**Left.** A kill keeps a connection's first start and its last 27. And a pipeline whose parts are under 512 bytes, each ending with a command, still counts twice across a restart. Those are the packets of an app that counts from a timer, which is far more common, and would lose up to 4 s of counts at each restart. No stock client is known to cut a pipeline so.
