# A lost write undid its session's next, despite IFLOST

**Found by** a model-run tester who checked records of clients' requests.

**Seen.** An app lost its connection and moved with its `IFLOST` token. At the merge, the lost write undid a confirmed `DEL`, `HSET` or `PERSIST`.

**Cause.** Pins, and a `DEL` of a missing key, go by the keys that a token names. An `IFLOST` token comes before its writes, and names none.

**Fix.** The floor that such a token has for any ID now counts for any key too, for as long as the host says that the write may turn up (`lostFloor`). The Go client names its keys, and is as before.

**A wrong guess.** I first left a string's increments to their claims. One was then lost where the lost `SET` had expired and another app had counted on.

**Cost.** In that split, the session's `DEL` of any missing key is a write, and beats the other side's earlier values, which go to the history. Its increments count on any app's `SET` from before the floor.

**Tests.** `TestNoLostWriteUndoesItsSessionsNextInAMerge` (all pairs with `-every-doubt`), `TestALostConnectionLeavesNoDoubtOnceItsNodeIsBack`, and `test/cases/sessions/lost-write-undoes-the-next-despite-iflost`.
