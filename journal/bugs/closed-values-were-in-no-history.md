# Three kinds of a closed client's values were in no history

**Found by** the author of [the first fix](../decisions/closing-changes-nothing.md), who had left them out for the reasons below.

| Write | The first reason | Now |
|---|---|---|
| An `XADD` | An entry has no ID until it runs | It gets the first ID of a run of its own, at the time when it was sent. `ATOLL.RESTORE` adds it to the stream. |
| A command under `ATOLL.ONCE` | A retry runs it | There may be no retry. Its values are listed, and its ID stays unused. |
| A write that the guards refuse | Stock clients send it again, so each pause would list their pipelines | It is listed 2.4 s later, unless the key shows that value by then. A client that has not closed hears the refusal, and gets no conflict. |

**Two more faults on the way.** The request for the history had its session's ceiling, which a stall has passed. And it was sent only once, though a node that has just woken often refuses writes. It now has no session, and is sent until it is saved.

**Tests.** Two rows of `TestWhatAClosedClientsCommandLeavesOutIsCountedAndKept`, `TestAClosedClientsRefusedValueGoesToTheHistory` and the case `commands-run/closed-value-is-in-no-history` failed before. `TestAValueForTheHistoryIsSentUntilItIsSaved` has the second fault.

**The audit** demanded that each conflict is below its key's value, and that a timed key has none. A value that was never written need not be. It now demands that such a value is from a client that closed with no reply.

**Cost.** A client that gives up in a pause, and then writes another value, leaves a conflict.

**Left.** Until it is saved the value is only in its node's memory, as any unconfirmed write is. A refusal that an open client would get too, as from a node that is alone or overloaded, is not the guards' and is not listed.
