# Rows that a merge brought in a gap of the events gave none

**Found by** a model-run developer, in 1 check of 52 in a recorded run of merges.

**How it showed.** A subscriber got a stream's last `xadd` event 1.6 s after a heal. A read just after it lacked two entries of another site, and a split followed. The final stream had both, and no further event came. The simulator repeats that for hashes and sets too. That the recorded run took the same way is inferred.

**Cause.** The head had come ahead of its rows. [A late row](merged-members-gave-no-event.md) is put in the store's log of changes, but a subscriber that changes keepers or falls behind searches the keys instead. That search passed over the head, which had not changed since a mark that the subscriber had. It also passed over a head whose last write it had, though a row's earlier record was missing.

**Fix.** A late row counts as a change of its head for the marks too, whether or not anyone listens. The search gives a head unless the subscriber has all the records that it names.

**A wrong guess.** A pause of the subscriber alone did not repeat it, since its keeper's log was still open.

**Tests.** `TestRowsThatComeInAGapOfTheEventsGiveOne` failed on both seeds without the fix. `TestASearchFindsAKeyWhoseRowHasComeBehindItsHead` has both ways.

**Cost.** Each changed row is compared with its head once more. A late one also looks that up, once a second for each collection.
