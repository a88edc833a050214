# A write that both leaders crashed with beat later increments

**Found by** [the fix for leaders that oversleep](overslept-tail-undid-a-write.md), which left it open.

**How it showed.** The host and the standby crashed with a compare-and-set from 40 to 100 that only the standby had synced. The others went on, and confirmed 41. When the standby returned, the key was 100. No order of those writes gives that.

**Cause.** A tail merged as the other side of a split does, and there a `SET` beats even later increments.

**Fix.** The host [restores such a count first](../decisions/late-tails.md#a-late-tail-that-would-win), so the late value goes to the history. It also orders nothing between taking a late tail and applying it.

**Tests.** `TestWhatTheLeadersCrashedWithUndoesNoLaterWrite`, in four orders of return, and `TestALateTailUndoesNoCountOfAnyKindAndKeepsItsOtherWrites`. Both fail without it.

**Left.**

- If the host had synced the write too, or another island has taken the tail over, it is a write of one side of a split, and wins. See [the runs that look the same](../decisions/runs-that-look-the-same-mesh.md#a-write-that-left-with-both-leaders).
- The tail's other writes take effect. So a late transaction can lose on one key and stand on another, as in any merge, and its ID answers that it ran. A late `DEL` of a whole hash still beats later edits.
- If the tail reaches a new host before that has caught up, the restore comes just after it, and a read in between can show the late value.
