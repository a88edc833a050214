# An increment counted twice if its connection broke within 0.6 s

**Found by** a model-run tester of clients (`test/cases/count-once/quick-reset-resend-counts-twice.py`).

**How it showed.** A connection ended 0.1 s after an `INCR`, before any reply. The resend ran too.

**Cause.** The guard knew only of timeouts, but stock clients resend on any broken connection.

**The first fix.** If an increment still waits for its reply, a reset leaves an attempt at any age, and so does a close that came over 10 ms after the input. The node takes that back if the client then acks the reply, unless it has greeted as a library: it had closed only its side.

**Tests.** `TestAnIncrementWhoseConnectionBreaksBeforeItsReplyDoesNotRunAgain` replaces a test that demanded the double count. `TestAClientThatClosesOnlyItsSideAbandonsNothing` guards the other side.

**Cost.** An app that cancels an increment, or leaves before its reply, costs the next equal increment from its machine one `UNCERTAIN`.

**Left.** A reply that is already on its way when the connection breaks, within 0.6 s. Jedis resets after reading a reply, and before it has acked it.

## The first fix dropped the increments of scripts

A model-run tester of that fix found three bugs. Scripts that send a `SET` and an `INCR`, and exit 20 ms later, counted 1 of 20, with no fault. And the fix missed a close within 10 ms of the last input, and any proper close under TLS.
It had gone by the time between the input and the close. It now goes by who the client is: a library, which resends and never closes only its side, leaves an attempt however it ends. Any other client must have waited 0.6 s, as before. That removed the withdrawal of a hasty attempt.

The tests are `TestAScriptThatLeavesAtOnceIsNoTimeout` and the one above, which no longer pauses. The cases are `commands-run/unawaited-increments-dropped`, `count-once/break-within-10ms-counts-twice` and `count-once/tls-close-counts-twice`.

## The second fix dropped the increments of scripts that use a library

**Found by** a second model-run tester of it (`test/cases/commands-run/library-unawaited-increments-dropped.py`). Scripts that greet, send a `SET` and an `INCR`, and exit counted 1 of 20.

**Cause.** Each looked like the last one's resend. Its refusal waited behind the `SET`, so it left with no reply, and was remembered for 15 s in its turn.

**Fix,** in two parts.
- A library resends all that had no reply, in order. So a quick break's attempt also has the connection's first write, if that was no increment and had no reply (`server/leads.go`). A connection that cannot have sent that write is no resend. The case counts 20 of 20.
- A quick break after a refusal passes the attempt on, with its old end. So a chain ends after 15 s.

**Tests.** `TestAnIncrementIsNoResendWithoutTheUnansweredWriteThatWentAheadOfIt` and `TestRefusedScriptsDoNotKeepAnAttemptForEver` fail without the fix. `TestAResendThatBreaksAgainAndAgainCountsOnce` and `TestAResendLacksAWriteThatHadItsReply` guard the other side.

**Cost.** A resend counts twice if quick breaks go on for over 15 s. So does an app's own retry after a quick break of a new connection, if it changes or omits the write ahead of the increment. Each script that did not wait can still cost one equal increment an `UNCERTAIN`, on a connection that has had other writes answered.

**Left, and why.** In each pair the node gets the same packets at the same times.

| Open case | One run | The other | The node takes it for |
|---|---|---|---|
| `commands-run/same-scripts-dropped` | Scripts greet, send the same bytes, and exit before the reply. Each must count. | One library resends one call through a tunnel that closes each time. One must count. | The second. Such scripts count once in 15 s, or every second time if no write goes ahead of the increment. |
| `count-once/old-library-quick-break-counts-twice` | A script with no greeting counts and exits, and another counts and waits. The total must be 2. | A library with no greeting loses its connection, and resends. The total must be 1. | The first. The test of the quick break demanded the second before libraries were told apart. |

**Options that lost,** on paper.
- How the connection ended. A process that exits and a tunnel that stops both close it, or reset it if they have input unread.
- How soon the next one comes. A resend waits for its tunnel, which can take any time.
- Holding a look-alike, and running it if its sender leaves. That counts all scripts, but counts twice when a connection breaks twice in a row, and the hold makes that likelier.
- Ending the chain at the first refusal has that fault too, and counts only every second script.
