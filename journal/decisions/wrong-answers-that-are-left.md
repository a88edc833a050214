# The wrong answers that are left

Nine were listed when this was written. This says what stands in the way of each, and which may belong under "What no store can know". A [second reading](second-reading-of-the-speed-work.md#the-pairs) moved none there. Each that is left has a test that is expected to fail.

## A million IDs in one split

An island holds room for N notes, and takes more than N IDs while a node is away. So two sets of IDs leave it with the same bytes. Let `x` be in the first set only, and let the other island run `x`.

1. The island had the first set. The merge must take one increment back.
2. It had the second. The merge must not.

From the drop on, every node has the same memory, disk and packets. **It is a trade,** since the island could refuse the ID that has no room. [That is built](ids-of-a-long-split.patch). But the refusal lasts until every known node is back, and in a mesh of hundreds some node is always off. At 100 IDs a second, counts under an ID would stop three hours after that node left, and apps would then count with no ID at all.

One absent node cannot be excused, as it is for [a full token](../bugs/full-token-forgot-its-doubts.md). That asks whether it has a write from the past. This asks whether it may take in a second node and run one later.

A later reading left the patch out again. It lacks a second refusal: a store keeps 4,096 shelves of a minute each, so one node that is off for three days would stop counts at any steady rate. Keeping only the IDs whose reply was lost does not help either. A resend's reply is not lost, and its island must still remember it.

Notes on disk would move the limit about a hundredfold. The search for twins runs in memory as notes arrive, so that needs a new pass, and was not built.

## 1.4 million freed keys

[The two runs](freed-keys-of-a-written-off-site.md) are the same to every node once the name has gone. **It is a trade,** since a keeper could stop freeing. That refusal never ends: the operator has said that the site is gone for good, and nothing further can be waited for. The guess keeps the write in the history.

## A snapshot from just before a stop

Node x confirms a write at 0 s. Its snapshot is from just before, and its neighbours last hear from it at 0.3 s.

| Shape | What differs from a crash | The safe rule's price |
|---|---|---|
| The last second | A neighbour has had packets from the later state, so this is **no pair** | The folder's age in every packet that a keeper sends |
| The last minute, if the neighbours lose power too | Nothing, once they have restarted. In the other run x's disk had been that far behind | A sync at two neighbours for each sync of x |

Any shorter interval leaves a window, so I changed neither. What x did before its last contact is harmless, since others have it. The harm is from what it did afterwards, which is the accepted trade of a later snapshot.

Telling the age with every packet would close the first shape, and protect nobody more. The harm needs x to go on after its last contact, and a snapshot from 0.1 s later then does the same, unseen by any rule. In the test that shows this row, `NOT_SAVED` is even true: it shows only that the snapshot went unnoticed.

## Keepers that serve before their link is back

Site a saves `SET n 100`, and its link fails before any other site has that. It loses power 60 ms later. Site b counts `n` from 40 to 41. Site a starts, and serves 100 for an hour before the link is back.

1. The `OK` had not left.
2. It had.

The disks and packets are the same. In run 2 a confirmed `SET` has stood on one side of a long split, and the rule of merges lets it beat the increments. In run 1 the unanswered write has taken effect in that island, where its condition held, which the guarantees allow. So 100 is right in both, and 41 would undo a value that apps have read for an hour. The same holds for a tail that another island has taken over.

The second reading told those runs apart, by a note that the host would sync before it confirms such a write. That does not help, since two more runs remain, in both of which the `OK` had not left:

1. In those 60 ms, an app on one of site a's keepers read 100.
2. None did.

No disk records a read. In run 1 that keeper must not go back to 40, so the site serves 100, and the write has then taken effect in its island. The only other safe answer is to refuse, until the heal, each key that its last batches have set. That is **a trade,** and would stop a site after every power cut in which its link is slow to return.

The other shapes of that line are no pair. One, a host that has restarted too, [is fixed](late-tails.md#what-crashed-keepers-had-shown). For the checkpoint and the 4 MiB, a keeper could offer its keys' states in the place of its last batches. That needs a new request, and would send a whole backlog twice while the keeper serves nothing. It was not built, and neither shape has a script of its own.

| Also considered | Why not |
|---|---|
| Mark each last `SET` so that it yields to later increments, in the join | A keeper cannot tell which were unshared, so each power cut would rewrite seconds of writes. They would also yield to an island that had really split off |
| Restore the count after the merge | 100 would show on b's side for a second, and a busy counter would build on it |

## A stream's reader that crosses twice

Site b has entries 1 and 2, which islands a and c added apart. A reader brings the ID of 2 to b.

1. It has read only at c, and must get 1.
2. It had 1 at a, which then deleted it and merged with c. It must not get 1 again.

Site b has had the same packets. Site a now warns it, which is [a trade](../bugs/reader-crossed-to-an-ended-stream.md).

## Wrong clocks

These are no pair. `test/sim/open_clocks_test.go` now shows four of the shapes.

A note of each clock's error, which any host applied before a write, would mend a key that is written just after the merge, two wrong clocks, and a second boot. It would not mend three islands. Each later write of a key inherits a stamp that is ahead, so it too would need a true time beside its rank. That is a second stamp in every sibling and every head, and needs the model first.

## A hash's deadline after a cut

The product gives [the deadline that the heal gives](../bugs/what-a-million-histories-found.md#the-last-three), and that the last write asked for. The oracle gives none, because it takes a cell of a life that is over for a rival. The product knows from a saved head that the life is over.

I think that this breaks neither the brief nor the guarantees: the answer is that of a state with more of the saved writes. To agree with the oracle the product would have to forget that fact. I left both as they are.

## A version that falls after a pin

It was no pair, and [is fixed](../bugs/version-fell-after-a-losers-deadline.md#a-third-shape).

## The conversion

It needs [the old rules for uniting heads](converting-old-data.md), about 450 lines, and was not begun. On a second look those rest on the old groups, pins and lives too, and the old rules for rows would have to come with them. `TestOpenAKeyThatBothSidesWroteShowsAnotherValueAfterAnUpgrade` shows three such keys among the saved histories.
