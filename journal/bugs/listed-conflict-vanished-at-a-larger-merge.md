# A listed conflict vanished at a later merge (4.5)

**Found by** a model-run tester of the core. The explorer then found five more ways, once it ran each order of heads and rows, with a crash between any two.

**How it showed.** A field was listed as a conflict. A third island removed it and wrote over 256 KiB. After that merge no node listed it.

| Cause | Fix |
|---|---|
| A member that has lost by its head alone counted as passing by while that head was not settled. Any write unsettles it, and a large parcel brings it first. A busy collection lost it at any size | A collection with such losers remembers its last settled head (`orphans_heads.go`) |
| A replay of an unfinished parcel kept every loser to a rival, but none that had lost by its head. So a crash lost those at any size | It keeps both, and the dropping of either calls for a note in the log |
| The first of a row and its head could leave a loser as a winner for a moment, or with no rival that the head knew. The second then dropped it | The store watches each lasting loser that a join spares, until the merge has settled (`orphans_watched.go`) |
| A checkpoint between those two forgot that | It saves the watched losers of a half-joined parcel as orphans |
| A listed loser that its own island had let expire stayed in the state, but was no loser | It is an orphan, like one that was replaced |
| After a restart, a member's orphan was not listed until a record had archived it | A start marks its row |

Sending small parcels in the order of large ones would have made the loss certain, and not mended it.

**Cost.** Up to five more heads for a collection that has losers and is being written. After a crash in a merge, the history may keep a member that had lost only for a moment, as it did a string.

**Tests.** `TestAMergeKeepsItsConflictsInAnyOrderAndAcrossACrash`, `TestALostMemberLastsWhileItsHeadKeepsChanging`; the case `listed-conflict-vanishes-at-a-larger-merge`.
