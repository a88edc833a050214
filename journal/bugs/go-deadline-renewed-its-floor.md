# A Go client with short deadlines never wrote again

**Found by** a model-run tester of clients (`test/cases/clients/go-deadline-never-writes-again.py`).

**How it showed.** After a pause of 1 s, apps with deadlines of 0.25 and 0.5 s saved nothing in the remaining 22 s.

**Cause.** Over 128 keys in doubt make [one floor for all](../decisions/floors-by-key.md), for which the node holds writes. A call that ended in that wait was in doubt too, and raised the floor by 1.8 s again.

**Fix.** The client waits before it sends. It does not know the mesh clock, so the node's answer to `IFLOST` carries the wait, in a field that such a token did not use.

**Test.** `TestACallThatEndsBeforeTheFloorOfAllKeysIsNotInDoubt`.

**Cost.** One more round trip to the node for each connection, when the client's own lost writes have raised that floor.

**Option that lost.** A fixed wait of 1.8 s is wrong under another `--timeout`, and needless when the floor is long past.

## Cancelled calls kept a far writer from a hot key

The same tester showed it (`test/cases/commands-run/go-cancels-starve-far-writer.py`). Each cancel times the session's next write to that key 1.8 s ahead. A far write has a ceiling of 1.8 s from when it came to its own node, which is earlier. So it is refused while cancels on that key come more often than its delay.

**Fix.** A cancelled write returns at once, and its connection waits 0.3 s more for the answer (`client/cancelled.go`). Only a write that is unanswered then raises a floor. Meanwhile the session's next writes to those keys wait, the client does not finish a move, and `Token` counts the write as lost. The far writer went from 0 of 37 saved to 37 of 37.

**Tests.** `TestACancelledWriteThatIsAnsweredSoonLeavesNoFloor` fails without the fix. `TestACancelledWriteThatIsHeldUpDoesNotReplaceTheNext` fails without the wait, or without the part in `Token`.

**Cost.** The next write to such a key waits up to 0.3 s. Up to `MaxConns` more connections are open. A cancelled write that its node was holding has 0.3 s more in which to start. One that is saved binds the session to its side of a split, as any saved write does. Each write's replies are read by a goroutine of their own.

**Left.** A floor is still raised at once by a cancel while the write is being sent, or past `MaxConns` cancels. One that is raised after 0.3 s can refuse a writer that is more than that from the host, one way.

**Options that lost,** on paper.
- Let the host admit it. It would be stamped above its ceiling. If it then ended uncertain, it could beat its session's next write in a merge, which is lost data.
- Give a connection that was refused so a higher ceiling. Its first write is still refused, a far Go client gains nothing, and hosts must widen the span in which they trust a stamp.
