# An entry behind a gap in the feed gave nil

**How it showed.** A keeper skips part of the feed, gets its own app's entry, and is then split off. `XREAD` there gave nil until the heal. If the app moved to another node, its next entry came first.

**Cause.** Only a host looked for such entries, and only for those of the node that had sent the `XADD`.

**Fix.** An entry counts as this side's if its node is in the island, or the session has left that node. A host makes later entries wait for it, and a reader gets `STALE` in place of nil (`stream/waiting.go`).

**What failed.** I first counted every entry that had come with its record, whoever wrote it. That needs no word of the island. But the far side's entries come that way in every merge, so a cut then stopped readers that go on today (`TestARemovedEntryHoldsUpNoRunThatFollowsIt`).

**Test.** `TestAnEntryBehindAGapInTheFeedIsNotPassedOverInSilence`.
