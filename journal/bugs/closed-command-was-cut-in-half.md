# A closed connection's command was half applied

**Found by** two model-run testers, of clients and of the core (`clients/closed-mset-is-half-saved`, `clients/closed-rename-destroys-its-value`, `core/closed-clients-transaction-is-half-applied`).

**How it showed.** With no fault, an app saved a key. A second later a rested connection sent a `RENAME` to that key, and closed. The source was deleted, and its value was nowhere. An `MSET` and a transfer were cut in the same way. After a brief pause of the node, so was a transfer beside another node's `GETSET`.

**Cause.** Such a command is put before writes that may have got ahead of it, by leaving keys out. That is right only if the other write was blind, and had not been answered when the command was sent. The node assumed both, for every write since the connection's last reply.

**Fix.** After a silence, the node cuts a command only for a write that arrived after it. Wherever it is not sure, and a part would be left, the whole command runs last and [keeps what it replaces](proxy-brief-hold-lost-a-value.md). The host refuses a request whole, if the part that it would skip is no blind write.

**Tests.** `TestARestedClientsCommandIsNotCutToFitBeforeAnEarlierWrite`, `TestWhatIsLeftOfACommandThatARivalHasOvertaken` and `TestADepartedClientsTransferIsNotCutInHalf`. Two older tests sent the rival first and demanded the cut, which is this bug. They now send the command first, and expect what they did.

**Cost.** If the network has really held such a command, and its app has no token, it now replaces the app's later write. That goes to the history. Where it would not, the command is [left out](closed-command-erased-the-next-write.md).

**What failed.** The first fix left the whole command out. A model-run tester of it showed that this drops honest writes with no fault (`types/closed-write-is-dropped-after-an-earlier-write`).

**Left.** A rested connection's lone `SET` is still dropped if its machine has set the key during the silence, and so is one such field of an `HSET`. So `clients/closed-write-goes-before-earlier-writes` still fails in one of its four parts. Its packets are those of `sessions/delayed-write-replaces-later`, where the network has held the write, and it must not come last.

**The two runs.** Connection A has rested, and B is from the same address. Neither has a token.

| Time | What the node gets | Run 1: a proxy or the network holds A | Run 2: no fault |
|---|---|---|---|
| 0 s | Nothing | The app sends `SET k a` on A, gives up and closes | A is idle |
| 0.1 s | `SET k b` on B, answered `OK` | The app's next write | Another app's write |
| 1.1 s | `SET k a` and a close on A. A byte that is sent back resets it | They arrive | The first app writes, and exits |
| 2 s | `GET k` | Must give `b` | Should give `a` |

With `DEL k` on B and `MSET k a j a` on A, the same runs cover [a command that is left out whole](closed-command-erased-the-next-write.md). Run 1 needs `k` missing, and run 2 needs both keys or neither. Only leaving all of it out suits both. It undoes no confirmed write and cuts no command, and nobody was told that it was saved.

The same holds for a `RENAME` that a `SET` of its source has overtaken (`TestOpenADepartedClientsRenameMovesTheValueThatGotAheadOfIt`). If that `SET` is its own app's next write, the `RENAME` must be left out. If it is another app's on that machine, the `RENAME` must run. The packets are the same. [Leaving it out](../decisions/transactions.md) was the first rule, and lost honest writes with no fault.
