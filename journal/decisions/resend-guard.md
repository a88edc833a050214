# The guard against resends let them through, and refused honest increments

**Found by** model-run testers of clients, and one with a record of all requests. The first design is in [resent pipelines](resent-pipelines.md).

| Case | How it showed | Cause |
|---|---|---|
| `count-once/resent-incr-after-pause` | go-redis at its defaults counted 24 of 24 calls twice after a pause of 6 s | The woken node wrote its late reply first, and then saw nothing unanswered |
| `count-once/resend-held-then-passes` | With a timeout of 0.7 s, no resend was recognised | The node held a resend for 1.2 s, and spent the record on a client that had left again |
| `count-once/resend-missed-by-first-read` | redis-py's resends with a large value ran | The key was a hash of the first read, which TCP cuts at will |
| `count-once/resend-outruns-close` | 14 of 40 resends on a pooled connection ran | The resend was looked up before the old connection's goroutine saw its FIN |
| `count-once/resend-record-taken-by-lookalike` | Another worker was refused, and the resend ran | Only the first 512 bytes and the length were compared |
| `commands-run/reset-blocks-increments` | A job that closes with a reset was refused for good | Any reset counted as leaving without replies, and each refusal armed the guard again |

**Fix.** The cases at closing time are replaced by one rule (`server/attempts.go`). A client has abandoned the increments since a start if it left without surely taking its replies, and over 0.6 s passed from that start to its last reply, or to its leaving if one was unsent. A resend is known by its first increment and by the sum of their digests. All sockets with increments are in one `epoll` set, so whoever looks for an attempt first records those whose clients have left. A resend is held for 0.45 s at most, and a client that has gone claims nothing.

**Tests.** `TestAResendIsKnownByItsIncrements`, `TestEachResendOfARepeatedPipelineIsKnownInTime`, `TestAReplyThatCameTooLateLeavesItsIncrementInDoubt` and `TestAClientThatHasReadItsRepliesAbandonsNothing`.

**Cost.** One `epoll_wait` for each burst with an increment, and a lock for each request with one.

**Options that lost.**
- A plain multiset of the increments in doubt needs no wait. But a client resends those that were answered too, and one that repeats a pipeline would be refused for as many as it had ever sent.
- Taking any reset after 0.6 s for a timeout would cover an app that was itself paused. Jedis closes every idle connection so, and its next increment would be refused with no fault.

**Left.** A paused app whose reply came in time. A resend [to another node](../bugs/resend-after-a-kill.md).

## Second round

A model-run tester of the fix used real go-redis, redis-py, ioredis and node-redis. At their defaults, pipelines that start with an increment held. It found six more holes, three of them new.

| Case | Cause | Fix |
|---|---|---|
| `count-once/resend-refused-then-counts` | A `TRYAGAIN` ahead of `w:resent` made go-redis send a third time | `w:resent` counts as a write that may have run, so that reply is the bare word |
| `commands-run/job-refused-for-good` (new) | A job's own work between two bursts counted as waiting | A last burst that is small or has no increment, with a prompt reply, ends the pipeline |
| `count-once/resend-after-lost-reply` (partly new) | The wait ended when the reply left, though the network dropped it | It lasts while any reply is not acked |
| `count-once/resend-with-a-hiccup` (new) | 225 ms of silence was taken for the resend's end | That holds only once some attempt matches. Otherwise the node waits the whole 0.45 s |
| `count-once/resend-of-busy-pool` | A full table kept only an attempt's oldest start | It keeps the last too |
| `count-once/resend-of-shared-connection` | No start is noted at the first unanswered increment | See below |

The tests are `TestARefusalAheadOfAResentIncrementInvitesNoThirdAttempt`, `TestAClientThatHasReadItsRepliesAbandonsNothing`, `TestAResendWhoseRestComesLateIsStillKnown` and `TestAFullTableKeepsAnAttemptsLastStart`. The lost reply needs a packet filter, so it has only its case.

For the job I first also left long pauses out of the wait. Another model-run tester showed that a fading link pauses too, and its resend then counted twice (`count-once/resend-after-stalled-send`). That rule is deleted, and the test is `TestAPipelineThatWasSentWithStallsIsKnownWhenResent`.

## Third round

**A client whose calls overlap** resends from its first increment with no reply, and the node knew starts only where it had owed nothing. It now also notes each increment that becomes the first unanswered one (`server/unanswered.go`).
When the client leaves, those count whose replies its kernel has not acked, or that were late and crossed with its leaving. The note is made before the replies are sent, since a process can be stopped just after that call.
The test is `TestAResendOfOnlyTheUnansweredCallsIsKnown`. It costs two more locks for each batch of replies with an increment.

Keeping every such start, as for pipelines, was the simpler way. A busy client that is restarted would then match some stretch of its own past.

**A busy lookalike took the record** (`count-once/busy-lookalike-takes-resend`, found by a model-run tester of apps). Any input at all made a connection pass for a slow resend, which removed the attempt unchecked.
Now only increments, large reads and cut commands do. And an attempt stays until the sum of the whole resend has matched, so a wrong guess costs `UNCERTAIN` answers but no double count. A connection that guessed wrong is not waited for again for 15 s.
The test is `TestABusyLookalikeLeavesAnAttemptToItsResend`. My first try took a parser that was not idle for a cut command, but that is also true of input that has only just been read.

That tester found more.

| Case | Cause | Fix |
|---|---|---|
| `count-once/resend-after-lost-prompt-reply` | The wait for a lost reply counted from the reply | The notes above count from the increment |
| `count-once/resend-on-impatient-connection` | A connection that had waited in vain judged by its first read | It still takes in what has come. `TestALongResendIsKnownOnAConnectionThatHasJustWaitedInVain` |
| `count-once/long-resend-after-pause` | After a stall, a client with over 32 KiB passed for gone, and was not judged at all | It is judged, and leaves the attempt in place. `TestALongResendIsKnownJustAfterAStall` |
| `count-once/resend-after-shutdown` | redis-py's shutdown acks a late reply that it has not read, and its reset came after the node had looked | After a late reply, the node waits 150 ms for that reset. `TestALateReplyThatCrossesAShutdownLeavesItsIncrementInDoubt`. Doubting every such reply would refuse every second call of a one-shot client on a long link |
| Found by a failure of `TestAClientThatHasReadItsRepliesAbandonsNothing` under load | The new notes took a later reply's missing ack for an old increment's | The count of bytes sent follows every reply. `TestAnOldIncrementIsNotInDoubtForTheAckOfALaterReply` |

With real go-redis, redis-py, ioredis and node-redis, each making 450 overlapping calls across a pause of 6 s, none counted twice in four runs. Before, ioredis with a `socketTimeout` of 1 or 3 s counted 5 or 6 twice in each of four.
