# A cut merge listed members that had never lost

**Found by** the model's explorer on the real sequencer and store: histories 103417, 105221, 203267, 205619 and 1286681. There were three causes.

**A life got no end.** In the cut, an island gave a collection a deadline and then replaced it. The removal could not take the members that were away. But a life that could show nothing was spared the record of its end, so those members came to a life that still ran, and lost to the new value. Now only a life whose cells have all been taken is spared.

**An old row met a new removal.** A copy lists the losers among the cells that a removal took, since a `DEL` writes no row. In a cut, its row can have a cell that the remover had long replaced. The model shared this fault. Now a copy judges such a row only once it holds the removal's records. Until then it lists nothing by that removal, and no write or chore drops those cells. What it had listed before stays listed, as an orphan.

**A tomb had come ahead.** That listing went only by the tombs whose records the remover held. A count from nothing can have seen a later one that came ahead, and so have been the value (history 10127120; the model again). A cell is now listed only if it loses both with and without the tombs that the remover knew of. The remover itself archives those that had lost only to such a tomb.

| Also considered | Why not |
|---|---|
| A `DEL` archives its rows' losers itself | In a running merge its host lacks some of those rows, so the old rule would have to stay beside it. |
| Leave them to the store's orphans | A `DEL` just after a merge would drop the losers that nobody had read yet. |

**Tests.** `TestAMemberThatExpiredBehindACutIsNoConflict`, `TestAnOldRowUnderANewDelIsJudgedOnlyOnceTheDelsRecordsHaveCome`, `TestACountThatFollowedATombFromACutMergeIsNoConflictOnceDeleted`, and a written history and a planted fault of the model.

**Cost.** A hash that has lost to another type now gets a record when its deadline passes. While a cut keeps a row undecided, the host's chore tries it again after each pause.
