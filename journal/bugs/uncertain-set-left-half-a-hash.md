# An uncertain SET left half a hash

**Found by** a model-run tester who checked records of clients' requests.

**Seen.** A `SET` over a collection was uncertain, and its app then edited a member in another island. The merge sent the `SET`'s value to the history, and the collection's other members were gone.

**Cause.** Such a `SET` is a removal and a string. The edit's pin voided only the string.

**Fix.** The pin voids the removal too, unless a string from that time on stands (`record/head_void.go`). The island that saved the `SET` would have tidied the cells away by then, so those that only a `SET` has taken now stay until their life is dropped, as expired ones do.

**Cost.** The members' memory comes back a roll call later, or after the split if an absent node knew the collection.

**Left.** A `SET` in a merge that was cut short removes one by one the members that have come ahead of their records. Those do not come back.

**Tests.** `TestAnUncertainSetOfACollectionLosesWhole`, `TestASetThatHasTakenEffectGivesNoMemberBack`, and `test/cases/sessions/uncertain-set-leaves-half-a-hash`.

**What the fix broke.** A model-run tester of fixes found that a plain `SET` over a collection then took its lost removals out of the history. Their rows now had no cell to remove, so `Head.Tidy` archived their losers as ones that a renewal may bring back, which are hidden while they are in their row.
Only cells get that mark now. The case `set-over-a-collection-erases-its-listed-removals` failed before, and CI runs it.
