# A closed connection's write undid its app's later script, move or removal

**Found by** a model-run tester of clients, with a matrix of every pair of writes (`sessions/closed-write-undoes-later-script`, `closed-edit-undoes-later-write`, `closed-script-replaces-other-nodes` and `refusal-lets-closed-write-undo-del`). Release 0.4.0 had all but one pair.

**How it showed.** With no fault, a write waited a round trip behind a read in its pipeline. Its app closed, and saved a script, a `RENAME`, a `SET … XX`, a `GETDEL` or an `XADD`. The old `HSET`, `SETRANGE`, `MSET`, script or `XTRIM` ran last, and no conflict kept what it had undone. An old script or `DEL` of a hash did the same to a write on another node.

**Causes.**

1. A node put every write but a plain `SET`, `DEL`, increment or deadline in one class, which it took as harmless to edits and to members.
2. The host answers a script's key with "skipped", so every script passed for a rival that had failed.
3. Three ways out of `beneathRivals` ran the command last without asking what that would undo. Any refused write on the node led there.
4. A write that had waited in its node asked for no conflicts, unless its connection had also been silent.

**Fix.** One function, `Rivals.Undoes`, says whether an op could undo a later write and leave no trace. Each command that comes last passes it, and is left out whole if so. A trim alone is taken off its command. A departed client's write that has waited keeps what it replaces of other nodes' as a conflict. Reads are no longer rivals.

It applies only to a rival that was surely sent after the command had come. The first draft also took rivals from the silence before it. That would have dropped a rested client's last write whenever any script had touched its key, with nothing out of order.

**Not built.** The host could skip just the members that the rival wrote. It would need a new field in each request, and cannot tell the rival's writes from the same pipeline's earlier ones.

**Tests.** `undoing_test.go` and `TestTheHostLearnsWhenADelayedWriteOfADepartedClientWasSent`, all seen to fail. In the matrix, no pair on one node now erases a saved value.

**Cost.** A departed client's command is left out if a script on its key gets ahead of it, even if they touch different members. Only the script was confirmed. A write in order pays one comparison.

**Left.** An add that comes last puts back a member that a range's removal took, or a hash that another node deleted (`sessions/closed-add-returns-after-a-removal`). In one run the removal is the app's next write, and the add must go. In another it is a worker's that has emptied its queue, and the job must stay. The nodes see the same in both. Two pairs of the tester's cases moved to that case.
