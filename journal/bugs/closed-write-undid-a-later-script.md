# A closed connection's write undid its app's later script, move or removal

**Found by** a model-run tester of clients, with a matrix of every pair of writes (`sessions/closed-write-undoes-later-script`, `closed-edit-undoes-later-write`, `closed-script-replaces-other-nodes` and `refusal-lets-closed-write-undo-del`). Release 0.4.0 had all but one pair.

**How it showed.** With no fault, a write waited a round trip behind a read in its pipeline. Its app closed, and saved a script, a `RENAME`, a `SET … XX`, a `GETDEL` or an `XADD`. The old `HSET`, `SETRANGE`, `MSET`, script or `XTRIM` ran last, and no conflict kept what it had undone. An old script or `DEL` of a hash did the same to a write on another node.

**Causes.**

1. A node put every write but a plain `SET`, `DEL`, increment or deadline in one class, which it took as harmless to edits and to members.
2. A write that came last asked for conflicts only if it had found a rival, and that was still connected.
3. Three ways out of `beneathRivals` ran the command last without asking what that would undo. Any refused write on the node led there.
4. A write that had waited in its node asked for no conflicts, unless its connection had also been silent.

**Fix.** `guard/undoing.go` says what a write would do to its rivals if it came last. Each command that comes last passes it.

- If it may replace a rival's value, the host keeps that as a conflict. So it does with other nodes' values, if the write has waited in its node.
- If it would undo a plain `DEL`, or change a collection that has been replaced, it is left out whole.
- A trim alone is taken off its command.

That holds only for a rival that was surely sent after the command had come. Reads are no longer rivals.

**The first fix caused a worse bug.** It left a command out whenever a script on its key had got ahead, and a script after any write. I had guessed that writes seldom pass each other. But a pipeline's scripts start one by one, so clients that send and close pass each other all the time. A model-run tester of that fix lost 514 of 600 counting scripts, with no fault (`commands-run/parallel-closed-scripts-are-dropped`). Scripts are now no ground for leaving anything out, and none of the 600 is lost.

**So did the second, on a smaller scale.** The same tester lost 353 to 504 of 600 scripts beside a `GETDEL` collector (`commands-run/closed-scripts-are-dropped-beside-a-collector`), and some adds beside a `ZUNIONSTORE` in place. Neither is a ground any more. 240 closed scripts on one key also left 211 conflicts. A rival whose own input had ended now asks for none, which leaves 0 to 13.

**And the third.** Another tester lost 39 to 72 of 96 transactions that set a key which a `GETDEL` collects (`commands-run/closed-transactions-are-dropped-beside-a-collector`). Capped streams also lost every trim beside a consumer (`commands-run/closed-adds-never-trim-beside-a-consumer`). Now only a plain `SET` or `DEL`, or a move onto the key, leaves a command out, and only an `XADD` takes its trim. Each time I had widened what counts as the app's next write, and each time it was more often another app's.

The first tester also found an older loss: a closed client's `INCR` was dropped if a `SET k 0 NX` got ahead (`sessions/closed-increment-is-dropped-after-set-nx`). It now runs after it.

**Not built.** The host could skip just the members that the rival wrote. It would need a new field in each request, and cannot tell the rival's writes from the same pipeline's earlier ones.

**Tests.** `undoing_test.go` and `TestTheHostLearnsWhenADelayedWriteOfADepartedClientWasSent`. In the matrix, no pair on one node now erases a saved value.

**Cost.** Clients that send and close can leave conflicts where their writes pass each other. A stream can stay over its `MAXLEN` until the next add. A node remembers 48 bytes more for each of its last 32,768 keys.

**Left.** After a script, the earlier write still wins, with the later value as a conflict. An add that comes last puts back a member that a removal took (`sessions/closed-add-returns-after-a-removal`). In one run the removal is the app's next write, and the add must go. In another it is a worker's that has emptied its queue, and the job must stay. The nodes see the same in both. Four pairs of the tester's cases moved to that case.
