# An ID that ran in two islands counts once

**Problem.** An app resends `ATOLL.ONCE id INCR` in another island, which cannot know of the first attempt. Both stayed in the total (`count-once/once-resent-in-another-island`: 38 beds, not 39).

**Design.** The note of an increment has its amount, base and floor. A store that gets a second such note of one ID lists it, and the host writes an increment of 0 with a correction (`record/twins.go`).
The correction is a tally whose origin is a hash of the duplicate's dot. So two hosts that both correct, as after a cut merge, write the same tally, and the join keeps one.
Every host spares the same attempt: the one with the highest floor, then the lowest dot. A host that sees only two of three attempts therefore never cancels the one that all will spare.
Only attempts that are in the present value are corrected, so a `SET` between them needs nothing. A calm mesh looks nothing up, since one origin never runs an ID twice.

**Options not built.**
- IDs in the counter's state need no repair write, but cost every increment under an ID for as long as a split may last.
- A plain `DECRBY` by the host is doubled when two hosts do it.
- Letting only the duplicate's own log correct it needs no name, but a merge ends one of the two logs.

**Notes that expire.** A split often outlasts the window, and the script for that failed at first. A keeper now holds a minute's notes while some known node has not been met since (`retry/attendance.go`), and for a window after.
They no longer answer a retry there or count against new IDs. They have 16 MiB, and the oldest go first. Dropping the newest would suit a single split, but a node that is off for good would then fill the room with useless ones.

**A wrong step.** The first note repeated the key in the feed. The key is now filled in from the entry before it as a batch is read: 107 bytes of feed for an increment under an ID became 96. Doing that in `Store.Apply` missed the replay of a log, which the script with restarts caught.

**Tests.** `TestAnIncrementResentInOtherIslandsCountsOnce` (three islands, merges in pairs, a `SET`, restarts, a split of 12 minutes), `TestResentIncrementsCountOnceThoughTheMergeIsCut` and `TestEachIDCountsOnceInAnyOrderOfMerges`.
The scripts fail without the correction, but for the two with a `SET`, which show that it is not made. The checker now wants each ID once in the end, and lets a total fall by an attempt that was resent.

**Left.** A total has both attempts from the merge until the correction is saved.

The rest of this page is from 0.5.0, and replaces the rules above at feature level 2.

## One run counts

A script can count other keys or amounts in each island. So one run is chosen for the ID, and all that the others counted goes.

| How to choose | Verdict |
|---|---|
| By which run's counts are still in the values | Two hosts of a cut merge can differ, if one has seen a later `SET`. Both runs are then taken back. |
| The same, with corrections that can be reversed | Notes expire one by one, so a host that has only the beaten runs left would bring one back. |
| By the mesh's level when the host corrects | Notes outlast the rise, and a host of 0.4.0 may have spared the other run. |
| By the notes alone, of which those from level 2 outrank all others | Chosen, and the only one built. |

The order is: most units taken from stocks, most commands applied, the latest base or floor, the latest time. The earliest time would keep "the first answer". But an app resends because it got no answer, so the one that it holds is the last.
If a `SET` has replaced the chosen run's count of a key, another run's count on that `SET` stays, as before.

## Corrections are sums

| Option | Verdict |
|---|---|
| No limit on the lines | Each take logs the whole ledger: 100 takes a second at 4,800 lines. |
| Fold the lines once all nodes have them | A join with an older sibling brings them back, so the ledger needs generations. |
| Ranges of units that are given back | A new join, and still a few bytes for each take that lies between others. |
| One sum for each origin and minute | Chosen, and the only one built. It is an ordinary tally, so no join changed. |

Two hosts that know different twins write different sums, and the join keeps one. The host that has both sets of notes then writes the whole. A sum cannot be raised rightly once some of its minute's twins have been dropped for room, and the status has warned by then.

## A split with more IDs than there is room for

A keeper holds about a million notes for a merge. Past that it drops some from the middle of the split, and a resend among those counts twice (`TestOpenAnIDFromTheMiddleOfAnOverfullSplitCountsTwice`). **This is still open.**

An island that goes on taking IDs in finite room must at some point have the same state after two different sets of them. Take an ID that is in one set only, and let the other island have run it. In one run the merge must take an increment back, and in the other it must not. Every node has the same state in both. So a node can only move the limit, or refuse at it.

| Option | Verdict |
|---|---|
| Refuse IDs that count, once the room is full. [The patch](ids-of-a-long-split.patch) | Exact: in its test all 52 resent IDs count once. But it refused every count from minute 35 on, and would until each absent node is back or forgotten. At 100 IDs a second that starts three hours after any node is switched off. The Go client would go on without IDs, and other apps would have to, which doubles far more. Not taken. |
| Seal old notes to disk, as history is | On paper. At the full rate of IDs that is about 100 million notes a day, and the disk is then the limit. A parcel cannot bring them in 30 s, so the islands would compare them afterwards, by a new protocol. |
| Keep only the notes of attempts that were in doubt | On paper. A first attempt whose reply was lost is in doubt only at its app, and most resends carry no token. |
| Hold no notes of the Go client's own IDs, which it resends to no other island | On paper. It needs a mark in each note. The limit would then count only the IDs that apps choose. It is the cheapest way to move it. |
