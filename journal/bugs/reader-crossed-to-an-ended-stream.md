# A reader that crossed a split to an ended stream got entries again

**How it showed.** A reader had side a's entries, and moved to side b, which had deleted its stream and made it again. It began anew with no error. After the merge it got a's entries a second time.

**Cause.** Its ID was unknown at b, and older than the end of b's stream. So was that of each of b's own readers.

**Fix.** When a stream is deleted or expires, its head lists the last ID of each run and replay (`record/run_ends.go`). While the node may lack another island's records, an old ID that is not listed gets the error for an ID that says too little. A whole mesh never gives it.

The list has the latest 16. Those from before all nodes were last heard are replaced by one time, so it is nearly empty unless a node is away. A host that lacks some rows lists nothing.

| Also considered | Why not |
|---|---|
| Excuse every ID from before the floor's time | The floor rises only while keys wait to be freed, and an app can date its own entries |
| List each run as it is written | Exact after merges too, but every `XADD` of a stream that has never ended would carry the list |

**A second cause** showed once a reader went from site to site at random. A stream that was made again began its first run at the present, so any older ID passed for one of a forgotten run. It now begins at the end of the last stream. That took the histories with a silent repeat from 28 in 3,000 to 2 in 20,000.

**A third cause.** In those two, the reader goes on from a deleted stream to entries that a third island had added without word of the `DEL`. It then crosses to an island that has both, and has not heard of it either. There its ID is that of any reader of the third island, so that node cannot tell (`TestAReaderThatCrossesTwiceGetsNoDeletedEntryAgainInSilence`).

So the first node warns a reader that would go on from an ended stream to entries which another log has begun, while a node is away and the ended life has not been dropped (`Head.EndedApart`). That had no silent repeat in 60,000 histories.

**It is a trade.** Of the 306 readers below, which never leave their sites, 61 are now warned, for 13, and a stock client stops at that error. That test always has a node away and drops no life, so a real mesh warns fewer. An earlier session left the repeat for that reason. But the error says how to go on and costs no entry, and a repeat in silence breaks a promise.

| Exact, on paper | Why not |
|---|---|
| Give such a reader second IDs with no rows, under a changed tag | Every command that takes an ID would have to know them, and a later merge would still warn it |
| Have the host join the ended runs to the live ones, with a replay | A renewal brings those runs back, and the join would then stand for entries that its other readers never got |

**Cost.** While a node is away, each write of a stream that was made again has up to 11 bytes more for each listed run.

A side's own reader can be warned needlessly: if it is over 16 runs behind, or its ID is from a join that another island's `DEL` has taken. In 51 random histories of three sites that delete and merge all the time, 13 of 306 such readers were. With a list of 64, one was. Going on from `0` gives them just what they got in silence before.

**Tests.** `TestAReaderThatCrossesToASideWhoseStreamHasEndedIsWarned` and `TestAReaderThatIsManyStreamsBehindIsWarnedOnlyInASplit`. `TestAReaderThatGoesFromSiteToSiteGetsNoEntryAgainInSilence` has the random histories. `TestEveryReaderGetsEveryEntryOfAStream` no longer excuses a silent repeat after a `DEL`, and now allows that one warning, for a few readers, in histories with a `DEL`.
