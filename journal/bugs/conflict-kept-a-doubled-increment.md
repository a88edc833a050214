# A conflict kept both runs of an ID

**Found by** a model-run tester of the known issues (`known/conflict-keeps-doubled-increment`).

**How it showed.** Two islands ran one `DECRBY 5` of 40, and a third set the key. The conflict was 30, and a restore made that the value.

**Cause.** Only a key's winner was corrected.

**Fix.** If twins are not in the winner, the host reads the key's conflicts, off its loop if they are on disk. It archives the loser again with the correction, and entries on one base are listed as one.

**A wrong guess.** A loser on the twin's base, with a tally of its origin, need not have that twin: its island may have replaced it. Correcting that one would give 40. So the note now has its tally's count.

**Test.** `TestAConflictHasEachIDOnce`.

**Cost.** A host reads such a key's history once a second, for as long as it has the notes. The conflict's version changes with the correction.
