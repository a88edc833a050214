# A second loser erased a field's conflict

**Found by** a model-run tester of the operator's tools.

**How it showed.** One side deleted a hash and counted a new field to 5, and the other's 300 became a conflict. When the field lost again in a later split, the 300 was gone.

**Cause.** Both losers were counters on the base "never set", so the history folded them into one. One origin's tally had begun again, and only one of the two was kept.

**Fix.** A counter that loses with its head is archived in an era of its own, which is named after the head's deletes.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `ops/second-loser-erases-a-fields-conflict`.

**Cost.** Two islands that archive one such loser under different deletes list it twice.
