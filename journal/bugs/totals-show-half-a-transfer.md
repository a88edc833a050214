# After a cut merge, a transfer's totals showed half of another

**How it shows.** The south moves 5 of 100 from depot to tank in a split. In the merge, the north's host fetches tank for an increment. A second split follows. A transfer in the north is then told totals that add up to 105. Its own effect is right.

**Cause.** A transaction that only counted was [not judged](writing-transaction-showed-half-a-transfer.md), so that transfers go on in a split.

| Option | Verdict |
|---|---|
| Judge its totals as reads are | Chosen, since it is exact. But transfers on such a key then get `TRYAGAIN` until the heal, so `short-outage/transfers-stop-after-a-cut-merge` is now expected to fail. |
| Save it, and give nil or an error for the totals | Not built. A stock client takes either for a failure, and may send the transfer again. |
| Leave the other side's increments out of the totals | Not built. The app has seen tank with them, so it would go back. |
| Fetch all the keys of the other side's transfers with the first, as well | The plan. Not built, for the reasons below. |
| Show no tally of a record that the node lacks | Not built. A tally replaces its shorter copy, so a counter would need both, and each answer its app's view. |
| Let a script that ignores the totals go on | Not built. The host cannot tell before the run whether it will use them. |

**What the fetch needs.**

1. The holder must name those keys. A tie is only a range of records, and no index leads from a record to its keys. A bounded set of the counters that lately got a tie would do, asked for as a roster is.
2. The host must log its own side's such keys too, since the far keepers get halves by the feed.
3. A fetched key must say that it has all that those records did. Today a list of keys stands for a whole log, so depot would still be refused: tank's tie is one record past depot's last. Raising depot's context to that record says it, and is sound only if the host holds or is fetching all the log before it. But `isUpToDate` and the choice of a tally read a context as the key's last write, so that needs the model first.

A note in the batch that has all those keys could say the third instead, for the records as a whole. One fetch brings 32 KiB, or about 400 accounts. It would also bring depot, which that case takes for the end of the merge.

**Cost.** A transaction is refused only if one of its keys rests on a write of several keys whose record is across the split, and another may have been changed by that record. Without the merge's list of keys, as after a restart, any other may. So the busy accounts of a large ledger refuse transfers for the whole split, on both sides. The error says to send the commands one at a time. Those go on, but are not atomic.

**Test.** `TestATransfersTotalsShowNoHalfOfAnotherAfterACutMerge`, which was expected to fail.
