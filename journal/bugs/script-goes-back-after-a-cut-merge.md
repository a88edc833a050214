# What a script had shown in a merge went back after a split

**Found by** a model-run tester of [the first fix](read-went-back-after-a-script-in-a-merge.md), which did not cause it. Both fixes were [replaced later](../decisions/rows-behind-an-answer.md), which closed what this page leaves open.

**How it showed.** In a merge, a script on the side without the host got 2 from `XLEN`, and the next plain `XLEN` gave 1. If a split then cut the merge, the same script gave an old field after the new one, and `SPOP` popped a member that was shown as removed. In one run a cache's plain `HGET` went back too.

**Cause.** `ShownRows` skipped streams, and barred only plain reads on the keeper that made the note, until that restarted.

**Fix.** The note now binds every command.

- A keeper sends a request only to a host that holds the noted records, or can ask for them. That covers scripts, reads in transactions, pops, copies, and writes to the members that those records may have changed.
- Streams are noted, also after a group's delivery, which the next `XRANGE` could lack. `XREAD` and the groups go on, since their readers get late entries anyway.
- From wire version 7, a cache gets the note with its answer, and sends it with each later job on that key. So any keeper enforces it, and the cache needs no rule of its own.
- The note is saved with the node's other floors. It ends with the rows, as at a `SET` or an expiry.

**Not chosen,** on paper. Refusing the first script would stop scripts in every merge. The host could log the rows that it shows, but no index lists the removed ones.

**Test.** `TestNoCommandGoesBackOnAScriptAfterASplitHasCutItsMerge` failed in all three forms without the fix, and so did `TestARangeLacksNoEntryThatAGroupHasDeliveredInAMerge`. The case is `record/script-goes-back-after-a-cut-merge`.

**Cost.** If a split cuts such a merge, that keeper and its caches refuse those commands on the collection until the heal, as they did plain reads. A queue that runs on scripts stops there, if the other side had changed it. After a restart, writes to any of its members are refused. In the merge, `XLEN`, `XRANGE`, `XPENDING` and `XINFO` can get `STALE` too, as on a consumer's node. With no note, a request tests one flag.

**Left.** The note is saved within a second, so a crash before that forgets it. `TestOpenAKeeperThatCrashesAtOnceForgetsWhatAScriptHasShown` shows that. A keeper also misses rows that the host got in the last 100 ms. That is not rare: with a steady writer, a model-run tester saw a script's `HLEN` go back in 7 of 12 trials. `TestOpenAScriptGoesBackOnFieldsThatTheHostHadOnlyJustGot` shows it, with fields that a merge brings from a third site. Fields that were written during the merge did not show it in the simulator.
