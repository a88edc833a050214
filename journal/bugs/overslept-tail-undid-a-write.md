# A tail that both leaders had slept on undid a saved increment

**Found by** a model-run reader of [an earlier entry](late-effects.md), which called it allowed. It was then shown in the simulator.

**How it showed.** The host and the standby were paused with a compare-and-set from 40 to 100, which only the standby had synced. The others went on, and saved 41. After the pause the key was 100, with 41 in its history.

**Cause.** The host dropped that write on waking, but the next epoch may take over what a host has only just dropped.

**Fix.** Not if that host has overslept. Its own call lists the write as dropped, and so does any caller that it reports to (`internal/island/election/dropped.go`).

**Test.** `TestWhatTheLeadersOversleptUndoesNoLaterWrite` fails without it.

**Cost.** Such writes are dropped even if nobody went on, and the next epoch may begin a new origin. None of them was confirmed.

**Left,** and [since fixed in part](late-tail-beat-later-counts.md).

- Both crash (`TestOpenWhatTheLeadersCrashedWithUndoesALaterWrite`). In one run the host crashes just before its sync. In the other it syncs, answers `OK`, and loses its disk. The standby returns with the same disk and gets the same packets, and must keep the write in the second run.
- A standby that has reported to another island keeps its tail. Discarding it [was tried](late-tail-undid-saved-writes.md), and that island waited without end. Nothing new was tried.

**Both are now shown by two runs.** `TestWhatTheLeadersSavedOutlastsAnOldCopyOfTheHostsDisk` is the second run of the first: the same disks return, and the write was confirmed. For the second (`TestOpenATailThatAnotherIslandHasTakenOverUndoesALaterWrite`), the other island gets the same packets if the host had saved the write just before the split. So it must show it, and let its apps build on it. From then on it is a `SET` on one side of a split, and those beat the other side's increments.
