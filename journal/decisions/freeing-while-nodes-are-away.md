# Freeing while nodes are away

**Problem.** The [floor](freeing-deleted-keys.md) rises only when every known node answers, and in the field some node is always off. A stream under `MAXLEN ~ 1000` then left 90 bytes for each entry, and filled a store of 8 MiB after 97,000.

**The wish** was that whatever was born and died after a node left could go at once. That is wrong for any key that has a name. The absent site can `SET lock` without ever having heard of ours, and our later `DEL` must beat that (`TestAMarkerWaitsForAnAbsentSiteThatNeverHadItsKey`). No store of a fixed size [can answer that exactly](freed-keys-of-a-written-off-site.md), and a node that is off looks like a site that is cut off and writing.

It is right for a stream's entry. A host makes its ID, and no command writes the row of an ID that its island lacks. The same goes for the entry's delivery to a group, and for a [list's item](lists.md).

## The rule

The removal of an entry or a delivery names the write that added the entry. Its marker may go once each node either was never told of that write, or has been heard with the removal. That is the test that [lets a life go](when-a-life-may-go.md), with the same claims and roll calls.

The two steps are as before: a host logs an empty state, and stores drop that. But the floor's records and times must not rise, so the floor has a second set, `Partial`: what all the nodes of one island have held. A store ignores a write in it that its own state does not name. A copy that lacks some of it gets a list of the rows that survive, which is how an old disk loses a trimmed entry.

## Options

All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| Go on without a node that has long been away, as after a write-off | Its earlier writes undo later deletes, or past 1.4 million freed keys its new keys all go to the history. The floor's times also put our counts from nothing above its `SET`s. That is an operator's choice, and has a command. |
| Go on without a single absent node, which can save nothing alone | It can with a new node beside it. And two that are off end it. |
| Move old markers to the disk | Exact for all keys, and the next thing to try. A join would have to read the disk for each unknown key of the absent site, in the live feed too. A missing key's version would need the marker as well. |
| Raise the floor's own records, and freeze its times | Caches then refuse every keeper of the absent side, and each heal loses its list of changed keys. |
| Free every trimmed entry, and let the survivors mend the absent side | Until its parcel comes, a host there asks for a row, gets nothing, and delivers a trimmed entry. Its deliveries also outlast our acknowledgements. |
| Tell an entry's birth from its run's row | A run can be a million entries long, and have begun before the node left. |
| The removal names the birth | Chosen. It does so only while some node is claimed to be away. |

Partial rounds wait until such markers are a thirty-second of the store, or 1,000 in one that is nearly full. So a usual split has none, and its heal no list.

## Checks

`TestFreeingUnseenEntriesChangesNoAnswer` plays random histories on two sets of four islands, with the real sequencer and store. One set frees, and the other logs as many empty records. Apps take IDs from island to island, and a fifth copy catches up now and then, though nobody waits for it. No answer differs. With the test of the birth taken out, one does (`TestFreeingASeenEntryChangesAnAnswer`). It has no cut merge, restore or write in doubt. The storms of streams have the first and the last.

## Left

- Keys, fields and members wait as before, and so does a list's item that was set, copied, restored or deleted with its list. So do the rows of a stream that was deleted whole, restored or copied.
- An entry that the absent node had stays a marker, and so does one from the first quarter second of each log.
- So does a delivery that is acknowledged after its entry's marker has gone.
- A site that restores a backup can name an entry that it was never told of. The restore then stands, though a later trim had removed that entry.
