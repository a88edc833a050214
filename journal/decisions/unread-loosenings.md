# A reading of five loosenings that had had none

A model that wrote none of them read each against the guarantees.

| Change | Verdict |
|---|---|
| `d7d2e99`: a writer that went over to a real split's other side writes for that side | Stands. It needs a real split between the reader and a node that can have been the host, and a receipt that names another host ends it. The simulator's judge, which knows the host, gives the same excuse |
| `6ba2766`: only plain `SET`s are timed on nodes with no keeper | Too wide. The guarantees also promise any write to a key that their island has set, and the script now tries one on each node. It also timed only writes that were saved, so a side that saved nothing passed. It now times every attempt, and those still open |
| `6317013`: a deleted log and a slow thaw are strain | Too wide. They excused waits on all nodes: on those across the split, and on those that must elect a host while the leaders are frozen. They now strain only the leaders and their island. And a wait that merely touched any strain was excused; now 5 s of it in one phase with no strain fail the run |
| `39d197e`: the judge keeps a span, and sifts every 100 ms | Stands. The span is worked out again for any phase outside it, and the judge still looks for a merge before it fails a read. A sift only grants an excuse sooner |
| `b57c86a`: the planted `trust-a-woken-host` was rewritten | Stands, since a smaller bug is harder to catch: three tests of `fresh` fail with it. But the half that it dropped was planted nowhere. That is now `forget-a-wake`, which three tests catch too. None of CI's 40 storms catches either |

## Two checks that leaned on the product

**The gate.** The simulator's readers ask a node's own gate which keys it may show, so no refusal could look wrong. Now a fresh keeper must serve every key that nobody has written since the load (`sim/gate.go`).
The planted `bar-every-key` fails 4 of CI's 40 storms, and no test of `fresh` or `cache`.

A stricter form failed: that a keeper bars only keys of which it lacks a record. 17 storms of 300 break that. A list of keys stands for a whole set of records, so a keeper
that has got part of the set still bars the keys of that part, until the rest has come. That costs time and no right answer, and is left.

**Floors.** The naive rule in the merge tests restates how the product keeps an increment's floor. `TestACounterThatGoesOnAfterADoubtEndsAsTheManualSays` now works out
a counter's end from the manual's sentence and the app's story alone, over three islands and every order of merging. It passed 5,000 histories.
It fails if the floor is not handed on to later increments, or is compared the wrong way at its edge.
