# When a life may go

**Problem.** A life that has expired must keep its counts and members, since another island may have renewed it. A rate limit begins a life in every window, so they cannot all stay. And the floor cannot say when one may go, since its rounds stop while any node is away, which can be for months.

The old code guessed by *partings*: it kept one expired value for each time that a node had left, and at most 32. That lost increments after many splits, and lost a carried member if the file's maker kept losing its host.

**The rule** is the model's (`test/lives`). A life that shows nothing gets a notice. It goes once each node either was never told of its birth, or has been heard with that notice. Both halves are needed. With only the second, a dead node holds every life. With only the first, so do two nodes that are never here together.

## How to know what a node was told

| Option | Verdict |
|---|---|
| As in the model: each node keeps `told` and `heard` for each peer, and roll calls pass them on | Not built. An island is one node there. With 400, each answer would carry 800 frontiers. And a cache or a relay passes on records that it never holds, so it cannot say what it has told. |
| A time in place of a frontier | Not built. A clock that is ahead would make a birth look later than the meeting, and lose a count. |
| Keep nothing on disk, and let a node that has restarted say that it may have met anyone | Not built. Each restart would hold one more life of each busy key, for as long as a node is dead. |
| Nodes report only *that* they have met, and the host logs what follows | Chosen. |

So the log has the opposite of `told`. A host *claims* that an absent node gets nothing more of its log. A node that may have met a claimed one reports a *meeting*, and is not heard until it has. A meeting voids every claim that was made without word of it, in any island. The notes are a semilattice, and travel as the floor does, so parcels, checkpoints and carried files needed no new code. With no note, anyone may have anything, which is right for a folder of an earlier release.

My first sketch had the host raise `told` to what it held at a report. That is wrong for a relay, which may have passed on another island's births that this host lacks. Hence the voiding by causal order.

**What is on disk.** A node saves only the absent nodes that it has vouched for. After a restart it doubts all others, and reports that once. A new link waits for the disk only if its peer is on that list, so at a heal, and never in a failover. Saving the peers that it *has* met would have delayed each first link.

**A file** may reach any node, so packing one is a meeting with all. It needs no host, which removes the word that a maker had to keep sending.

**A lost folder** is one too, whether it is written off, replaced or [seen to be rolled back](snapshots.md). Its node may have told others, and can no longer say so.

## What failed

1. *Reports can wait until a life does.* They came with the first roll call, after the first expiry, and voided the claim for all that had begun since the node left. With keys that last an hour, that is an hour's worth. The host now calls until all have vouched for a new claim.
2. *A life may go once its writers are heard or written off.* A split cut a merge short, the far site was written off, and a `SET` beat its set. The life went. When the site came back after all, its members had no life, and vanished with no conflict. A life now stays while the store lacks any of its records.
3. *A claim costs nothing in an idle island.* It was that island's only record. A cache that then changed sides knew that its new island lacked a record, and refused its collections (`TestNoCommandPicksItsMembersBeforeItsNodeHasGivenItsOwn`). A host now claims only once its epoch has a write, so the lives of its first quarter second are held.
4. *Look at every idle life in each round,* as the old chore did at hidden rows. On paper a million expired keys behind a dead node cost that for ever. Keys and rows are now filed by what they wait for.
5. *Call the roll if a key is waiting for it.* A limiter with 1,000 writes a second had always changed again by the time that the host looked. No call went out, and its hash had 9 KB after 100 windows (`TestABusyLimitersKeyStaysSmall`). The store now remembers that one has waited. I first blamed the drop's wait for the chore to be through with the key's rows. That was not it, but it holds only by the phase of two timers, so the drop now waits only if a row may have a loser. No test shows that part.
6. *A drop changes no version, so nobody notices it.* The store took it for a write that a merge had hidden, and told subscribers that they were stale (`TestDroppingALifeIsNoChangeOfItsKey`).

## Checks

`TestNoLifeGoesThatANodeCanBringBack` runs the real notes, contacts and rule on four keepers and two caches, with links, crashes, wiped disks, files, and any keeper as host. It found no fault in 3,000 histories of 300 steps, and catches both planted ones: no reports, and files that are no meeting. It has no failed disk, rollback or write-off.

`TestACountOutlastsItsExpiryIfAVisitorHasTakenItToAnAbsentSite` has a keeper lose power just as it has passed a count on. If the link does not wait for the disk, the total is 3,001 in place of 3,021. It also has that keeper return empty, be written off, and be rolled back. The last two lose the 20 as well if a lost folder is no meeting.

## Cost

`TestALimitersKeyStaysSmall` runs 240 windows of 0.5 s on five simulated nodes. These are the most bytes on a keeper, on the worse of two seeds, in its second half and in that of a run of 1,920 windows.

| Nodes | A string | A hash with its field |
|---|---|---|
| All here | 85, 89 | 166, 206 |
| One dead | 221, 229 | 578, 634 |
| One dead, and one that restarts every 6 s | 533, 533 | 1,106, 1,186 |
| One dead, and two that are cut off in turn | 421, 469 | 1,058, 1,234 |

The old code had 53 and 142 with all here. In the other three runs its second halves had 69 to 309 and 158 to 610, and two of them were still growing.

The last two rows are probably the wait for the note of what was heard, and for the pause in rounds after each merge.

On three real processes, 40,000 hashes of 500 bytes expired 8 s after they were written. With one node cut off, a keeper had 6 MB left 10 s after the last write, which is their names. With all here it had no marker after 25 s.

While anything expires, a roll call goes round every 0.25 s plus 5 ms for each node. In a split it lists the absent nodes by name. A collection that expires takes one more record, for its drop. A heal's first link with each node waits for one write of the meta file. None of this was timed on 400 nodes.

Lives as a whole doubled the cost of an `HSET` in `BenchmarkMembers`, from about 15 to 30 µs on a crowded machine, and from 19 allocations to 42. Most of that is in decoding and copying heads.

**A busy limiter pays for the lives that wait.** Each write decodes and logs all of them, and a life waits about a quarter of a second for its round. One hash of 100 fields cost three real nodes this much processor time for each write, on a crowded machine:

| Window | Release 0.5.0 | Lives, at first | Now |
|---|---|---|---|
| 100 ms | 150 µs | 370 to 590 µs | 360 to 550 µs |
| 20 ms | 150 µs | 2,100 to 2,600 µs | 1,300 to 2,000 µs |

At first each end or drop judged every row that had two cells. Now only rows with rivals or losers are. The explorer showed that a renewal must first put the hidden rows among those, or a value that lost only in passing stayed listed. The rest needs fewer waiting lives, by quicker rounds when they pile up, or a head that is not decoded and copied whole. Neither was tried.

## Left

- Each carried file, write-off and new folder holds one or two more lives of each busy key, until the absent node is back or written off. For a file that cannot be helped, since it may reach that node.
- A node vouches wrongly if it meets a claimed node, and is then rolled back to a snapshot that is as late as anyone here had seen it. That [looks like any crash](../bugs/a-visitors-lost-word.md).
- A cache is heard without holding the notice. It can still carry an older state to another island, whose host then finds that overdue, unless its clock is behind.
- If a record that a note of what was heard rests on is lost for good, such notes are of no more use. Lives then wait for their nodes to answer one host.
