# A loser that age had removed came back at the next write

**Found by** a model-run tester of the core (`test/cases/merges/aged-loser-returns-at-next-write.py`). Release 0.2.0 does not have it.

**How it showed.** 35 lost to 38 and aged out. An island with no keeper set 39, and after the merge one more `SET` listed 35 again.

**Cause.** A write archives each loser as lost to the present winner. The horizon had 35 with 38, but not with 39. The earlier fix had covered only losers that are still in the state.

**Fix.** The host archives only the losers that its horizon leaves, as it already did for a restore (`run` in `internal/order/sequencer.go`).

**Test.** `TestTheNextWriteDoesNotArchiveALoserThatHasAgedUnderAnotherWinner` in `order`.

**Cost.** None: only a write to a key that has a loser reads the horizon.
