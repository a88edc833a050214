# Keepers that the store had outgrown dropped a loser with their copies

**Found by** the developer who let such keepers give up their copies, by reading. `test/cases/merges/outgrown-keepers-drop-a-loser` shows it on real processes.

**How it showed.** A camp of small keepers listed 35 as a loser. The other side had 35 as its value, replaced it, and grew the store past what the camp could hold. After the heal no node listed 35.

**Cause.** A keeper notices such an [orphan](listed-loser-left-the-history.md) when it joins the write that replaced it. An outgrown one declines that parcel, and so never did. One whose disk refuses the parcel had the same mistake.

**Fix.** A copy that cannot finish a merge makes orphans of all the losers in its states before it goes (`handOverLosers`). It starts once the host holds all of the copy, since later writes then make no loser that the host misses.
It lets an orphan go when the rescue is saved, because a copy that fills no gaps may never get that record.

**Test.** `TestKeepersThatAreOutgrownSaveTheLosersThatOnlyTheyList` in `sim`.

**Cost.** Such a keeper archives losers that the others had too, at the usual pace, and keeps its copy until then. For those seconds a node that reads through another does not list the loser.

**On the way.** The test passed without the fix while only the small nodes had a limit: a node that has measured nothing does not say how large its store is.
The lists of changed keys could pick fewer losers, but they may never come over a thin link, and the copy would then stay for good.
