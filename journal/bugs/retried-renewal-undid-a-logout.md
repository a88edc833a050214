# A retried renewal undid another app's DEL

**Found by** a model-run tester of the order of writes (`sessions/retried-renewal-undoes-a-logout`). Release 0.4.0 did not have it.

**How it showed.** An app sent an uncertain `EXPIRE` again. After the merge, a login that another app had just deleted was back.

**Cause.** A change of deadline [pinned](../decisions/pins.md) its value above any write in doubt, even one that made no new value.

**Fix.** Nodes, tokens and the Go client keep a second floor, for writes that may have replaced the value. Only that raises the rank.

**Test.** `TestARenewalAfterADoubtUndoesNoOtherAppsWrite`.

**Cost.** An uncertain change of deadline takes two or three of a token's 64 places, and one of a collection takes one more than it did.

**Left.** An uncertain script counts as a `SET`, and so does an `EXPIREAT` whose connection the Go client has lost. A renewal after any of those still beats other apps' writes from before the floor.
