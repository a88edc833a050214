# After a cut merge, a transfer's totals can show half of another (open)

**How it shows.** The south moves 5 of 100 from depot to tank in a split. In the merge, the north's host fetches tank for an increment. A second split follows. A transfer in the north is then told totals that add up to 105. Its own effect is right.

**Cause.** A transaction that only counts is [not judged](writing-transaction-showed-half-a-transfer.md), so that transfers go on in a split.

| Option | Verdict |
|---|---|
| Judge its totals as reads are | Exact, and 5 lines less: the patch beside this page. But transfers on such a key then get `TRYAGAIN` until the heal, so `short-outage/transfers-stop-after-a-cut-merge` and the end of `TestATransactionThatWritesShowsNoHalfOfATransfer` fail. |
| Save it, and give nil or an error for the totals | Not built. A stock client takes either for a failure, and may send the transfer again. |
| Leave the other side's increments out of the totals | Not built. The app has seen tank with them, so it would go back. |
| Fetch all the keys of the other side's transfers with the first, and judge as in the patch | The plan. Not built, for the reasons below. |

**What the fetch needs.**

1. The holder must name those keys. A tie is only a range of records, and no index leads from a record to its keys. A bounded set of the counters that lately got a tie would do, asked for as a roster is.
2. The host must log its own side's such keys too, since the far keepers get halves by the feed.
3. A fetched key must say that it has all that those records did. Today a list of keys stands for a whole log, so depot would still be refused: tank's tie is one record past depot's last. Raising depot's context to that record says it, and is sound only if the host holds or is fetching all the log before it. But `isUpToDate` and the choice of a tally read a context as the key's last write, so that needs the model first.

Past its bound, the fetch brings nothing, and a large ledger's busy accounts would refuse transfers for the whole split. That price should be weighed before it is built.

**Test.** `TestOpenATransfersTotalsShowHalfOfAnotherAfterACutMerge`.
