# Displaced losers lived only in memory, and spread slowly

**Found by** model-run testers of the request record, of conflicts and of the disk fixes (`merges/loser-lost-in-power-cut`, `merges/histories-differ-after-merge`, `merges/polite-stop-loses-losers`).

**How it showed.** After a merge of three islands, a power cut or a polite stop lost listed losers. With 6 MB of them, keepers listed different histories for 48 s, and a backup left some out with no warning.

**Cause.** An [orphan](listed-loser-left-the-history.md) was on no disk until a record archived it, and that went at a fixed 128 KiB a second. No other node knew that it existed.

**Fix.**

- Each log frame opens with the orphans that earlier joins made, and with the parcels that they finished (`replica/joins.go`). A checkpoint has all orphans. A replay joins each parcel at its note, and keeps every loser that the joins after the last note drop. So there is no window.
- The last frame may have been applied in the middle of a parcel. Each order drops losers that the other never has, so such a folder is replayed in both.
- The rescue surveys the sites each second, and speeds up while none lags or fetches a parcel.
- An advert says that a keeper has orphans, or is in a merge that may make some. Every member's status then says `merging`, which a backup waits for.

| Option | |
|---|---|
| Save orphans after they are caught, and no more | Leaves a window of one sync, or of a parcel's whole join |
| Keep every dropped loser at each replay | Each restart would list values that only passed by in old merges |
| Give a keeper's orphans an origin of their own | Every keeper would make the same ones, tokens would grow, and reads would wait for them |
| Double the pace at each survey | The answer comes a second late, so a link would be over 2 s behind before the pace fell |

**Tests.** `TestAListedLoserOutlastsAPowerCutAtAnyStep`, `TestALoserOutlastsAPowerCutInTheParcelThatMadeItLose` and `TestARestartListsNoValueThatOnlyPassedBy` in `replica`.
`TestALoserThatOnlySomeKeepersListOutlastsTheirPowerCut`, `TestManyDisplacedLosersReachEveryKeeperInTimeAndBeforeABackup` and `TestARescueOfLosersLeavesAThinLinkItsReads` in `sim`.

**Cost.** Two kinds of log entry and one of chunk in format 5, and a byte in adverts. One more sync after each parcel. A start after a crash in a parcel's join can take twice as long, and can list values that only passed by in it.
A backup, export, import or restore also waits for other sites' merges, if the mesh has had conflicts.

**On the way.**

- The random test found that loading a checkpoint's history switched off the keeping of losers.
- The first pace looked only at lag. On links of 3 Mbit/s the rescue, which is part of the feed, then crowded out the merge's own parcel, and the far site refused reads after 25 s. The least pace still takes 1 Mbit/s from such a parcel, as it always did, so the test uses 5 Mbit/s.
