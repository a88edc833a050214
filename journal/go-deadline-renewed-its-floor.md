# A Go client with short deadlines never wrote again

**Found by** a model-run tester of clients (`cases/client-go-deadline-never-writes-again.py`).

**How it showed.** After a pause of 1 s, apps with deadlines of 0.25 and 0.5 s saved nothing in the remaining 22 s.

**Cause.** Over 128 keys in doubt make [one floor for all](floors-by-key.md), for which the node holds writes. A call that ended in that wait was in doubt too, and raised the floor by 1.8 s again.

**Fix.** The client waits before it sends. It does not know the mesh clock, so the node's answer to `IFLOST` carries the wait, in a field that such a token did not use.

**Test.** `TestACallThatEndsBeforeTheFloorOfAllKeysIsNotInDoubt`.

**Cost.** One more round trip to the node for each connection, when the client's own lost writes have raised that floor.

**Option that lost.** A fixed wait of 1.8 s is wrong under another `--timeout`, and needless when the floor is long past.

## Still open: cancelled calls keep a far writer from a hot key

The same tester showed it (`cases/client-go-cancels-starve-far-writer.py`). Each cancel times the session's next write to that key 1.8 s ahead. A far write has a ceiling of 1.8 s from when it came to its own node, which is earlier. So it is refused while cancels on that key come more often than its delay. These were weighed on paper, and none was built.

- Let the host admit it. It would be stamped above its ceiling. If it then ended uncertain, it could beat its session's next write in a merge, which is lost data.
- Give a connection that was refused so a higher ceiling. Its first write is still refused, a far Go client gains nothing, and hosts must widen the span in which they trust a stamp.
- Let a cancelled call finish in the background, and raise a floor only if it stays unanswered. That is the most promising. But the close is what stops a cancelled write from starting, and the next write and `Token` would have to wait for it.
