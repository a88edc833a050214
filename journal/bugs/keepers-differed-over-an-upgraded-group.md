# Keepers differed over a group from before the upgrade

**Found by** a model-run tester of the fixes to merging.

**How it showed.** A group from 0.4.0 was read at feature level 2. Keepers that got it in different ways then had different fingerprints.

**Cause.** Since [the change to groups](../decisions/groups-in-a-merge.md), a read keeps the base of the group's row. The store's short form took any value with no tallies for its own base.

**Fix.** The short form is only for a write that is its own base.

**Test.** `TestKeepersAgreeOnAGroupFromBeforeTheUpgrade`, and the case `types/keepers-differ-over-an-upgraded-group`.

**Cost.** None.
