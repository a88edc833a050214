# A replaced value was listed in a merge of three islands

**How it showed.** `TestAThreeWaySplitHealsInEveryOrder` in `test/drill/faults` failed in 3 of 115 runs on a busy machine. Each side sets a key twice. The host listed `early in c-1`, which its own island had replaced, and that stayed in the history.

**Cause.** A keeper holds a new loser back until its record is named and no more of its log is coming. But the feed brings the start of another island's log before that island has said where it ends. The host's next proof then names what the host holds, and so do its account and the next opening. So the first two records of `c` were named, the other four were not, and nothing seemed to be coming. The third island is not needed. It only delays the opening that names the rest.

**Fix.** The barrier tells a log whose end it knows from one that is only named (`fresh/log_ends.go`). Records that this side has fetched count once their own side has listed them, or after 2 s with no meeting. Nothing new counts while an unsealed island is in reach, since any holder in an opening may have a part of its log.

| Also considered | Why not |
|---|---|
| Hold back only while `Meeting` | On seed 38 the host has the records before its view shows any sign of `c` |
| Hold every new loser until it has lasted 2 s | A status with no merge would no longer mean that the conflicts are listed |
| Stop the feed until the opening | It slows every merge, to mend a listing |

**Test.** `TestNoNodeListsAReplacedValueAsThreeIslandsHeal` lists the key on every node each millisecond, while random nodes run late. At least 7 of its first 79 seeds failed before. None of 300 does now.

**A second cause.** The rule went by one log. If an island's leaders restarted between the two values, the first value's log had soon come whole, and the second was in the next log. So all that one island brings to a merge now counts together (`TestListingConflictsInAMergeKeepsNoValueThatALaterLogReplaces`, 4 of 4 seeds before, 0 of 20 after). It takes a restart in the last 4 s of a split, since older records come in a parcel, as whole states. My first five scripts missed that window, and passed.

**My fix made another test flaky.** `TestConflictsAreListedRestoredAndDismissed` in `client` takes a token across the heal, and lists at once. The feed had brought the whole log, the opening had not come, and the list was empty: 4 of 6 series of 10 runs failed. The old rule had the same gap until the next proof. A listing that leaves out a loser only for want of word now waits for that, and gets `STALE` if its time runs out. Then 72 of 72 passed (`TestAListingThatComesBeforeTheMergeOpensWaitsForItsLoser`). I had looped only the test that I was mending, and found this by reading every test that lists after a heal.

**A wrong step.** I first took the real test's polling for the cause, and made it await the counter first; 40 of 40 then passed. A second reader showed that the manual promises what the old test checks, so it is as it was.
