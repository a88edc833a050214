# Safe retries

## The problem
Remembering IDs is the easy half. A host that has no note of an ID cannot tell a first attempt from a retry whose first attempt is
in another island, or in the tail of a standby that is down. Batches hold whole states, so a late one cannot be cancelled. And the commonest
`UNCERTAIN` is exactly that case: a write in flight when a site is cut off.

## Keeping a retry from counting twice
Only the last option was built. The objections to the others are arithmetic or argument.

| Option | Why not |
|---|---|
| Refuse every unknown ID while any old standby is away | An outage with no end, whenever one has really died |
| One tally for each ID in the counter, so that the join drops the second | A key with 1,000 increments a second would carry 600,000 tallies in each record |
| Undo the second increment after the merge | The total is wrong until then, two islands can both undo, and a split can outlast the notes |
| Doubts: whoever knows that an attempt is open says so, and only that ID waits | Chosen |

A doubt comes from the node that answered `UNCERTAIN`, and from a host that lost its standby. If those nodes and the standby are all gone,
the retry runs again. I found no way round that which keeps IDs opaque and writes available, so the manual states it.

## Saying "not saved"
It takes a fence, and then word from every node that could have the write. A plain write that a keeper sent names its epoch, so that epoch's
standby is enough. An app's ID could have gone anywhere, so it needs all nodes. Allowing one absent node looked safe, since an island takes two.
It is not: that node can be the standby of a host that has since restarted.

I wanted an ID to stay usable after `NOT_SAVED`, with the fence stopping only older attempts. But an attempt can wait unread in a frozen node's
socket, and then looks new. So the ID is spent.

## Receipts for plain writes
Answers already name a request by ticket, but parcels drop answers, late tails lose them, and a cache never learns its keeper's ticket.
So each request has a name of its own. Spelling out the sender in each batch would add about 12 bytes to a 64-byte write at 400 nodes.
Numbering senders in a book adds 4.2 (`BenchmarkCommands`). Three alternating runs of `redis-benchmark -P 16` gave 79,000 to 86,000 SET/s
before and 97,000 to 99,000 after, which shows only that the shared machine's noise is larger than the cost.

## Where notes live
As hidden siblings of reserved keys with no state. Batches, chunks, parcels and the tail needed no change, and nothing shows in a scan or a watch.
As ordinary keys they would each have left a tombstone.

## What I got wrong
- IDs first expired by the mesh clock. In 1 of the first 200 storms an outcome went from saved to not saved, in a run with restarts and stepped wall clocks.
  The mesh clock can leap there. They now expire by the boot clock, and a scripted test makes the leap.
- I left receipts on the mesh clock, since a name carries its hour and a leap would only make it unknown. But the clock can also fall back, when the next full restart
  takes another node's guess. That was 1 of 3,000 storms. Receipts now expire as IDs do.
- A host doubted all that it had proposed. If the standby's marks had ruled a request out, its resend met that doubt, and a first attempt was `UNCERTAIN`:
  in about 20 of 200 storms. With the marks applied it was 1, where the host learned them too late. That one is safe, and stays.
- The fence went up at the first question. Asked just after a node died, it could never be closed, and blocked the retry. It now waits for one whole roll.
- "All nodes" was whoever a node remembered, and new peers were saved within a second. In 1 of 3,000 storms two nodes crashed half a second after two others
  had joined, came back knowing only each other, and said `NOT_SAVED` of a write that the newcomers had saved. Host and standby now save a new peer at once.
  That left the time of one sync. Now a node gives a peer no proof, and takes no confirmation from it, until the peer's name is on its disk.
  A failing disk was exempt, so as not to cut off the nodes behind it. Now it passes only peers that are members already. Having the host vouch for a newcomer
  would spare it the wait, but takes two new messages, and the tree already goes round a failing disk where it can.
  Left open: the name is on one disk for the time of a sync, so a crash of all who met it and the loss of that disk can still erase it.
- `SAVED` checked that the node held the write only at that moment. The independent audit moved a cache across a split, and the same connection read nil.
  The write's records now go under the node's floor. A floor for the session alone would refuse less, but a node honours its own tokens, so a chain of connections would lose it.
- A parcel's notes come ahead of its keys, so a host could repeat an answer whose write it lacked. It now waits until it holds the note's record.
- A forgotten ID looked unused, so a late question got `NOT_SAVED`. The app now gives the age. A doubt's time is no proof of it: a retry at minute 9 can leave a doubt
  that outlives the first attempt's note, and a host that was frozen dates its doubts when it wakes.
- A crowded keeper dropped notes by the mesh clock and left no trace. Dropping none would let restarts fill an island, and a mark would be a new record on disk.
  So it first stayed just over the threshold, and being crowded was the mark. That mark did not travel: the keeper could pass on the writes without their notes, and lose its disk.
  It also made every plain write unknown in a mesh with over 256 epochs in 4 hours, and a dropped ID or fence still let a retry run.
  The mark is now a note of its own, in checkpoints and parcels. A host holds all records before it says `NOT_SAVED`, so it has their notes or the mark, and the roll need not ask.
  For IDs it names the records, so it spreads no further than the notes would have, and it stops new IDs. Their threshold went above the host's limit, so plain load never sets it.
  For receipts it names the senders' hours. Dropping none would have had no bound, since each new keeper renews all that it copies.
- Receipts that expired in their own time had the same hole: a clock that fell back by hours made their names recent again. They leave the mark too.
- The first test of a crowded island gave its note a negative stamp, which no batch can carry. It passed because the island was crowded, and had dropped nothing.

## Do the tests see it?
Bugs planted one at a time, over 100 storms each:

| Bug | Storms that failed |
|---|---|
| Doubts ignored | 8 |
| An epoch counts as ended without its standby's word | 31 |
| Parcels carry no notes | 32 |
| Dismissals ignored | 31 |
| Fences ignored for plain writes | 0; `TestARequestThatWasSettledAsNotSavedNeverRuns` covers it |
| A node counts as present though the host lacks its tail | 0; `TestANodeIsAbsentUntilItHasTheFenceAndTheHostHasItsTail` covers it |

## An outcome while one node is off

One node cannot form an island, so a trial let `NOT_SAVED` go without its word. `TestARetryWaitsForTheStandbyOfALaterEpoch` and `TestAQuestionJustAfterADeathDoesNotStopTheRetry` then failed. The absent node may be a standby with the write on its disk, and `NOT_SAVED` also stops the retry. Two absent nodes may be an island that has run it, and look the same as two that are off. The answer stays `UNKNOWN`.
