# One check that a collection is whole, and rows that come ahead of a merge

**Problem.** A merge brings a collection's head ahead of its rows whenever an app writes the key. Three model-run testers found eight ways in which a missing row then passed for an absent one, and three of them lost saved data. The host had four tests of "do I have it all" (`hasAllRows`, `indexOf`, `lacksRows` and `Rows.Behind`). They disagreed, and each command or chore had to remember to call one.

## The check

A head names the records whose rows count. So a collection is whole just if the host holds those of them that may have changed the key (`internal/island/order/whole.go`). Every op on a key passes `settled`, and every query `needWhole`. A command on a stream needs all the rows unless it says otherwise.

## What a command does without its rows

| Option | Verdict |
|---|---|
| Refuse until the merge ends | Not enough. `HDEL` must go on in a merge, and whether it ends the hash depends on rows that it does not name. |
| Let the removal run, and decide later | That was the bug: `EXISTS` and the next `HSET` cannot wait for later. |
| The app's keeper sends its rows along | Not built. It helps only on the far side, and not where each side has removed a part. |
| The host asks for the names of the rows, then for their states, and logs them | Chosen. The store's own index then judges them, so no rule of the join is written twice. |

A collection of up to 128 KiB, with up to 32 KiB of changes, comes whole in two round trips and one batch. A removal first asks for only 4 KiB, or else up to 8 members, which is enough to know that it is not empty. It asks for a group's rows one by one, so `XACK` and `XREADGROUP` go on in a large stream. An earlier release would misread the question, so all this waits for level 2.

## Versions

The version of a head does not move as its rows come. A check at the host is not enough, since the rows can arrive between `SMEMBERS` and `EXEC`.

| Option | Verdict |
|---|---|
| Refuse reads of members | Not built. Positions would be unreadable in every merge. |
| Give a version just below the head's | Not built. Two nodes can differ in their lists of keys, so a session could see it fall. |
| Refuse `WATCH` and `ATOLL.GET` | Chosen. |

## Chores

Waiting for the merge does not make a chore safe, since a second split can hide the other side's next write. So a chore now leaves the other heads as they are, and its own head names the app's write that it stands on (`internal/data/record/tended.go`). A row that two sides wrote alike is left alone until the floor has both writes.

## Wrong guesses

- A list of the holder's rows seemed enough. It has no removed member, so a script's `HINCRBY` of a field that the other side had added and removed would have lost to that removal. A row that a request does not name is now asked for as it is written.
- The first refusal of versions took every read of a history, and so `ATOLL.CONFLICTS` too. The test of positions in a merge caught that.
- Fetches were first bounded by their number of rows. A tester filled a 2 Mbit/s link with them, and plain writes waited for 9 to 13 s. With 32 KiB on their way, for half of the time, the longest wait was 0.2 s.
- A cut merge first refused pops, scripts and `WATCH` until the heal, and a fetch made that state likelier. They now go on with what the island has. Only a request that would remove the key after such a read is refused. `WATCH` keeps a version that holds just while the rows stay away.

## Measured

A host's microseconds for one member of a million, with no merge, in two runs side by side on a busy machine. "After" also has the other fixes of this release.

| | `SET` | `HSET` | `HDEL` | `ZADD` |
|---|---|---|---|---|
| 0.4.0 | 4.6, 3.6 | 18.7, 11.0 | 20.1, 14.4 | 25.6, 21.0 |
| After | 4.3, 3.9 | 19.4, 12.1 | 20.6, 17.6 | 28.8, 21.0 |
| Allocations, before and after | 3, 3 | 17, 19 | 17, 24 | 22, 24 |

## Left

- If a split cuts a merge short after a head has come, `ATOLL.GET` of that key is refused until the heal. `DEL` or `SET` of the key ends that.
- In such a split, a removal of the last member in reach left the key in being, which was [fixed later](../bugs/emptied-collection-existed-in-a-split.md).
