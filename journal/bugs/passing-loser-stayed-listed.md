# A value that lost only in passing stayed listed

**Found by** [an audit of jammed links](../decisions/audit-of-jams.md).

**How it showed.** One island set a key twice, and another set it later. The merge brought the first island's log in order over a thin link, so its first value lost for a moment. If an app listed the conflicts just then, that value stayed for good.

**Cause.** A conflict that an app has seen must not leave the list.

**Fix.** A keeper cannot know that a successor is on its way, but it knows that more of the loser's log is. It holds such a loser back from readers, as if it had yet to come (`store/passing.go`). A read in a merge may miss the other side's writes, so no refusal is needed. A loser that is settled or has been listed is never held back, nor is any from a backup.

The first try went only by the records that the merge was known to owe. The test still failed: the first value came about 100 ms before any word of its log. So a loser whose record the node has had no word of waits too.

**Test.** `TestListingConflictsInAMergeKeepsNoReplacedValue` in the simulator, on 20 seeds.

**Cost.** The other side's losers are listed only at the end of a merge, though `ATOLL.GET` counts them sooner.
