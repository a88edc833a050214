# Thirty islands that meet at once (open)

`merges/many-islands-merge-at-once` still fails. These are single runs on four cores of a crowded machine, of which the idle mesh takes over one.

| Build | Shared keys | The merge took, s | Longest with no write, s |
|---|---|---|---|
| Before | 3,000 | Over 90 | 57 |
| Cheaper looks for holders (now in the product), and imports at once | 3,000 | Over 90 | 90 |
| Also short turns for imports | None | 24 | 20 |
| The same, paced, with fewer adverts, on busier cores | None | 36 | 31 |

**The protocol is not the limit.** With free processors the simulator merges 30 islands of 6,000 keys in 5.3 s. Each island's parcel is built about once, and relayed.

| Cost | Share of the nodes' time | What would lift it |
|---|---|---|
| Finding the holders of what a node lacks, in each pass | 15%; 4% now | Done |
| Adverts. Each parcel that a keeper joined before the host changed its account | 15 to 25% | Not measured since accounts were changed |
| Joins of shared keys. Each of 60 keepers joins each key 29 times, at about 20 µs. Over half is listing its losers, to find that none was dropped | 20 to 25%, and over 100 s in all | Look for orphans only if a join drops a sibling, or the key has two settled ones |
| Go's scheduler, since a long job gives a node four threads | 10% | Two threads for a small parcel |

Writes and reads stop because each of 15 hops then waits about 100 ms for a processor, so a proof is too old when it comes.

## Again, with imports that watch the copy's lag

It still fails. On five cores, of which the nodes got 3.9, four of five apps saved nothing in the 36 s that were watched. The epoch opened after 3 s, and no link dropped.
The islands take 2.5 cores before they meet. In the merge, joins were 23% of the time, half of that for listing losers. The loops were 50%, and no part of those was over 12%.
So free joins would not be enough here. I left the listing of losers alone: it guards against losing one, and would gain an eighth.
