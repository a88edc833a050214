# The nil of a blocked pop ignored its ID (2.2)

**Found by** a model-run tester of the clients.

**Seen.** A repeat gave nil though its ID had taken a job on a dead connection. And an ID that had given nil took a job when it was sent again.

**Cause.** The node gave nil by its own timer, and neither asked the host nor told it.

**Fix.** At its timeout such a pop makes a last try, which gives the ID's job or saves the nil. A waiting one whose keys have been written asks every 5 s. The Go client's own IDs are spared, since it never repeats one that has had nil.

**Cost.** Each nil under an app's ID takes a write and an ID. If that write is refused, the app gets the refusal.

**Tests.** `TestTheNilOfABlockedPopIsItsIDsAnswer`, `TestAWaitingRepeatGetsWhatItsIDTakesElsewhere`, `jobs/repeated-pop-gives-nil-though-its-id-took-the-job` and `jobs/timed-out-pop-runs-again-under-its-id`.
