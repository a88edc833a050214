# Unread MGETs exhausted memory, and made other MGETs "too large"

**Found by** a model-run tester of limits (`test/cases/limits/unread-replies.py`, `test/cases/commands-run/mget-wrongly-too-large.py`).

**How it showed.** 200 connections each asked for 16 MB and read nothing. The host reached 1.2 GB and was deposed, or died. While a few clients stalled, another's `MGET` of 240 kB got the final error `ERR reply too large`.

**Cause.** A reply was counted only after it was built, so many passed the node's limit together. Each grew by copying while it held the store's read lock, which the loop waits for. And one error served both the fixed limit and the reduced share.

**Fix.** An `MGET` that passes 128 KiB is first only measured. It then reserves its size in the node's total, and gets its memory with no lock held. If there is no room it gets `STALE`.

**Tests.** `TestLargeRepliesCountBeforeTheyAreBuilt`. `TestAFullNodeGivesEachConnectionASmallShare` had pinned the wrong error.

**Cost.** A large `MGET` looks its keys up twice.

**Second round.** The host then peaked at 360 MiB, but was still deposed. An idle node has one thread, and `slices.Grow` clears 16 MB of fresh pages in one call that cannot be preempted, which 14 connections did in a row. The pages are now touched 64 KiB at a time, with a turn for others after each. The case held in 6 runs of 6 on four cores, and in 3 of 5 with five meshes on overlapping cores. The test is `TestMakingRoomForALargeReplyGivesWay`.

**Left.** Large reads, and so a backup, are refused until the stalled clients are closed, which takes a minute.
