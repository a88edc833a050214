# A token protected only its last 64 doubts

**Found by** a model-run tester of the order of writes.

**How it showed.** A long pipeline ended uncertain, and its app moved to another island. For all but the last keys, the uncertain write won the merge over a later increment, `DEL`, `PERSIST` or `HSET`.

**Cause.** A full token dropped its lowest floor.

**Fix.** It keeps the highest of the floors that it drops, and a Bloom filter of their keys (`session/dropped.go`). Once the session has moved, a key that the filter may have gets that floor.

**Test.** `TestATokenProtectsMoreKeysThanItNames` failed in all four stories.

**Cost.** Up to about 1,500 more characters in such a token. The filter has 3,328 bits, and fills up after some thousands of keys. A key that it has by chance is treated as in doubt: the session's writes of it come after whatever another island wrote before that floor. Nodes and Go clients of 0.4.0 drop the filter.

**What failed.** The first fix had no filter, and gave the floor to every key. A model-run tester of it showed that after an uncertain `MSET` of 70 keys, a renewal of another key undid a logout (`record/large-uncertain-write-undoes-a-logout`). `TestAFullTokenLeavesKeysAloneThatWereNeverInDoubt` failed with that fix.

**Option that lost,** on paper. Refusing those writes would last for as long as the node that was left is off.

## A full filter undoes other apps' writes

`TestOpenATokenWithThousandsOfDoubtsUndoesAnotherAppsEarlierSet` shows it. The loser is from before the floor, and is in the history. A trial made the filter four times as large. These are the shares of 20,000 other keys that were taken for doubted:

| Keys in doubt | 3,328 bits | 13,312 bits |
|---|---|---|
| 100 | 0.05% | 0.01% |
| 300 | 6.7% | 0.5% |
| 1,000 | 76% | 8.3% |
| 3,000 | 100% | 62% |
| Longest token | 2,911 characters | 7,519 |

That only moves the limit, and the client would send such a token with each call for good. It was not kept. No bounded token tells all sets of keys apart. So for some key, the next island gets the same bytes whether its `DEL` must beat a `SET` from that time, or must beat nothing.

## The filter has gone

A token now names 128 doubts. Past that it takes the side that undoes no other app's write: its next write waits for the floor, and pins nothing. `TestATokenWithThousandsOfDoubtsUndoesNoOtherAppsWrite` failed in all three stories with the filter.
