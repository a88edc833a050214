# An island of one

**Problem.** A truck with one node refused every command once it had driven off, though it held all the data. "One node alone can have no host" was also an argument in the election, in the proofs of freshness and in the doubts of IDs.

## Options

| Option | Why not |
|---|---|
| A hidden second node in the process, as standby | No change to the protocol. But each write is synced twice, the twin counts in views and ranks, and the election must prefer any real node to it. Not built. |
| A solo node counts as two everywhere | Then the others wait 2.2 s whenever a solo host or standby dies, since it may be an island. Not built. |
| **It stands by for itself, and always waits for a real split** | Chosen. |

A side of leaves already saves nothing until its split is real, so the others need not wait for it. A solo node makes the same promise, even if it was the standby. The election's rules for the others therefore stay as they were. Three things had to learn that one absent node can be an island:

- A node that wakes from a freeze times the split for itself if the one absent node is solo. So it does if its host has not seen that node since it started.
- A host that oversleeps drops its open proposals in a mesh of three, if one is solo.
- A host runs an ID again if only the keeper that had it is absent. So a solo epoch runs no request from before its node was alone.

The host keeps its own baton, so five trips make one origin. It needs no new merge rule.

## What went wrong

- The first write took 4.0 s. The node called its epoch only after the search, and that change of its own advert began a second search. It now calls at once, and opens after the search.
- A founder went solo 14 ms after its start, before its seeds could answer. It now waits from its start too.
- `atoll_unshared_writes` counted records, and each batch has one more for its receipts. It now counts answers. A log keeps none, so after a power cut the last second is counted by changed keys and members.
- On real processes, a truck that no app had used in company refused all writes: the app port took only a second member as word that it knew the mesh's users. The simulator has no app port.
- A truck whose disk had lost its unshared writes went on counting them, since no meeting could cover records that it lacked. A second reading found that.
- The checker's first rule let a meeting of 40 ms start the 2 s again, which no node can notice.

## Left

- Alone, nothing can show that a disk is a snapshot. A copied folder is noticed by its files' birth times.
- A keeper whose only neighbours have failed disks is not alone, so it saves nothing.
- After a restart, its share of a stock waits for the other keepers, as any holder's does.
- In 80 storms with solo nodes, one broke the 5 s, across a satellite and with no solo epoch.
