# A blocked pop keeps its job in the log

[Holds](holds.md) have replaced this design.

**Problem.** Once a pop was saved, its job was only in two processes' memory: the host's table of what it had served, and the doubt of the worker's node. Either one's crash lost it. Two earlier fixes narrowed the window ([silence](../bugs/blocked-pop-lost-a-job-in-silence.md), [a second run](../bugs/put-back-job-ran-twice.md)), and left that cause.

## Options

| Option | Verdict |
|---|---|
| No putting back. Every doubt is `UNCERTAIN` | Not built. The job could not be found again, a worker that shuts down would lose one, and Celery would end whenever a cache's keeper died. |
| Each pop under an ID | Not built. The note keeps each job for 11 minutes, and a split can be longer. |
| A move to a hidden list | Not built. No key is hidden from scans, watches and backups, and each job would begin a life. |
| A lease: the job returns by itself unless the node confirms | Not built. A node that dies after its reply would undo a confirmed pop. |
| Unconfirmed jobs go to the list's history | Not built. Each split would list the last job of every busy worker, and a dismissal stays for good. |
| A note in the pop's batch, of which stores keep the last for each connection | Chosen. |

The note, a *taking*, is logged, checkpointed and merged as the IDs' notes are. Its join is a maximum by call, with closed above open. The connection's next pop replaces it, so a busy worker pays no further write. One that takes over a second for its job pays one small write. A node uses its connections' numbers again, so the notes are as many as its busiest moment had.

Putting back is now one op, which restores the rows and closes the note together. So it needs no ID of its own.

**A try takes only in the epoch that it names.** Before, the node asked every new host until the mesh had been whole for a minute, since the try might turn up anywhere. Now a host either has all of that epoch, and answers for good, or says that it cannot. A closed note also stops a try that is still on its way. The price is one more round trip for a pop that crosses a change of host.

**A worker in doubt makes no other try.** It gets neither nil nor another job until a host has settled the doubt. If three answers or 4.8 s do not, it gets `UNCERTAIN`.

## What no node can know

The worker's node gets the answer, and dies 1 ms later.

1. It had written the reply, and the worker runs the job.
2. It had not.

Every other node has the same packets. Putting back would undo a confirmed pop in run 1. So the job stays out of its list, and `ATOLL.POPPED` shows it in both.

## Found on the way

A pop under `ATOLL.ONCE` [ran its job twice](../bugs/pop-under-an-id-ran-twice.md).

## Cost

`BenchmarkBlockedPop` times a host and a store on a push and a blocked pop of 100 bytes, in three runs on a crowded machine.

| | µs | Allocations | Bytes logged |
|---|---|---|---|
| With no note | 73, 86, 81 | 141 | 634 |
| With it | 85, 76, 93 | 153 | 807 |

So a job's value crosses the feed twice. Each keeper could have kept it from its own row instead, but not one that gets only a parcel.

## Under faults

`test/cases/clients/_workers-under-overlapping-faults.py` has 12 workers at a far site. For a minute it kills one of their nodes or keepers, and the host or the standby about a second later. Seeds 1 and 2 had a sixth of the pushes.

| Seed | Splits | Jobs | Lost | Came twice | Only in `ATOLL.POPPED` |
|---|---|---|---|---|---|
| 1 | No | 963 | 0 | 0 | 4 |
| 2 | Yes | 1,787 | 0 | 0 | 3 |
| 3 | No | 5,130 | 0 | 0 | 30 |
| 4 | Yes | 18,264 | 0 | 0 | 21 |
| 5, under the race detector | Yes | 8,802 | 0 | 0 | 14 |
| 6 | No | 5,388 | 0 | 0 | 27 |
| 7 | Yes | 15,684 | 0 | 0 | 18 |
| 6, before the change | No | 5,418 | 27 | 0 | |

So about as many jobs as before reach no worker, but now they can be found. From seed 5 on, the script also checks that none is of the one workers' node that never dies. None of these runs found [the loss of two pops in doubt](../bugs/two-pops-in-doubt-lost-their-job.md), which takes three islands.

## Left

- A node that restarts does not put back what its last run had in doubt. That would need the doubt on its disk.
- Nothing takes an item off `ATOLL.POPPED` before its week is over.
- Pops that do not block, and those in transactions and scripts, leave no note.
