# MGET showed half an MSET in a merge, or for a whole split

**Found by** model-run testers: one with a record of all requests (`test/cases/one-host/merge-conditions.py`), and one of reads (`test/cases/whole-reads/mget-gap-then-split.py`).

**How it showed.** In a merge, a failed condition carried one key of an `MSET` over alone. In a split that began while a keeper had a gap, an increment showed without the `MSET` that it built on.

**Cause.** [A copy counted as intact](mget-read-across-a-gap.md) whatever exempt or waived records it lacked, since waiting for those could stop every `MGET` for minutes.

**Fix.** The lease remembers such holes, and a read of several keys is judged by their states (`internal/fresh/tear.go`). It is refused if one key is *ahead* of a missing record, and that record may yet change another.
While a hole is in reach, any later write of its log puts a key ahead. After a split, only a value that the missing record itself set does, or one that rests on a write past a gap. A hole ends when it is filled, or when no known node is absent and nobody has it.

**Tests.** `TestASplitThatCutsAMergeRefusesOnlyHalfWrites`, `TestAGapThatASplitLeavesOpenTearsNoRead` and `TestAMergedIslandGrantsNoLockTwiceAndShowsNoHalfWrite`. The second case took any refusal for a failed set-up. It now allows one only for a pair that is ahead.

**Cost.** While a copy has a hole or any known node is absent, `MGET` decodes its keys' states. In a large merge, one that mixes a key written since with a key that has yet to come waits for the parcel. In a split such a mix is refused until the key that is ahead is set again.

**Rejected.** Taking every gap in a copy's logs for a hole. After a recovery those last for ever, and most keys are past them.

**Failed on the way.** The first rule was one for all holes: a key was ahead if its value rested on a write in the hole or after it. A model-run tester of this fix broke that three ways.

- `test/cases/whole-reads/mget-torn-after-ifeq.py`: a compare-and-set replaced the value that it had tested, and so no longer rested on it.
- `test/cases/whole-reads/brief-heal-stops-mget.py`: one increment in a brief merge had its key refused for the whole next split.
- `test/cases/whole-reads/half-mset-reaches-third-site.py`: a third site got the half in a parcel, and knew of no hole. The half is now told from the state itself, which also holds across a restart.

**Left.** A split that cut a merge just after such a compare-and-set left its result beside the old half, until [values named their ties](backup-in-a-cut-merge.md). A keeper that restarts in a split forgets a gap. It still shows no half write, but may show one `SET` without an earlier one.
