# A busy ioredis app counted twice after its node was killed

**Found by** a model-run tester of clients (`test/cases/count-once/busy-app-counts-twice-after-kill.py`).

**How it showed.** An app that works for 60 ms between calls counted twice at 4 to 8 of 10 kills.

**Cause.** The node took a reply that the app's kernel had acked for one that the app had read. The app's next write failed, and Node threw the socket away with the reply in it. The resend started at an increment that the node had forgotten.

**Fix.** For a library whose calls have overlapped, the file of attempts also has the last 16 starts that were answered within 0.6 s (`mayBeUnread`). A client that waits for each reply cannot lose one so.

**Test.** `TestAReplyThatABusyAppMayNotHaveReadIsInDoubtAfterAKill`.

**Cost.** After a kill, such an app's new increments get `UNCERTAIN` if they equal those: up to 16 rounds of them, on one counter. The file is written for 0.6 s longer.

**Left.** An app that leaves more rounds unread, or for longer. A polite stop is not covered: the node reads on for 0.1 s after it, and every planned restart would otherwise refuse such an app's increments.
