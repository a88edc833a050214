# A closed connection's command was half applied

**Found by** two model-run testers, of clients and of the core (`clients/closed-mset-is-half-saved`, `clients/closed-rename-destroys-its-value`, `core/closed-clients-transaction-is-half-applied`).

**How it showed.** With no fault, an app saved a key. A second later a rested connection sent a `RENAME` to that key, and closed. The source was deleted, and its value was nowhere. An `MSET` and a transfer were cut in the same way. After a brief pause of the node, so was a transfer beside another node's `GETSET`.

**Cause.** Such a command is put before writes that may have got ahead of it, by leaving keys out. That is right only if the other write was blind, and had not been answered when the command was sent. The node assumed both, for every write since the connection's last reply.

**Fix.** After a silence, the node cuts a command only for a write that arrived after it. Wherever it is not sure, it leaves the whole command out. The host refuses a request whole, if the part that it would skip is no blind write.

**Tests.** `TestARestedClientsCommandIsNotCutToFitBeforeAnEarlierWrite`, `TestWhatIsLeftOfACommandThatARivalHasOvertaken` and `TestADepartedClientsTransferIsNotCutInHalf`. Two older tests sent the rival first and demanded the cut, which is this bug. They now send the command first, and expect what they did.

**Cost.** The command's other keys are not written either. At first that held for the other members of an `SADD` or `HSET` too, as a model-run tester of the fix found (`joins/closed-write-is-dropped-after-an-earlier-write`). Those are cut member by member again.

**Left.** `clients/closed-write-goes-before-earlier-writes` wants the rested connection's write to come last. It no longer gives a total that fits no order, but the write is dropped. Its packets are those of `sessions/delayed-write-replaces-later`, where the network has held the write, and it must not come last. One of the two must lose, and the write that was confirmed is kept.
