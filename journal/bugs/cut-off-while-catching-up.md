# A site that was cut off while its keepers caught up served only plain `SET`s

**Found by** [a look at restarts](restarted-keepers-then-a-break.md), in the simulator. `test/cases/short-outage/cut-while-keepers-catch-up` shows it on real processes.

**How it showed.** A site's keepers restarted behind, and served through another site. A split came before they had caught up. For all of it they refused reads, increments and conditions of every key.

**Cause.** A node that has shown more than it remembers needs a source with all those records. None was left, and nobody knew which keys the records had changed.

**Fix.** A keeper that is catching up also fetches the list of keys for what it missed of the present epoch. In a split, a command on other keys then passes the floor (`Gate.Unshown`).
A record can carry another's state, as a failed condition does in a merge. So the list marks such keys too, and the keys must be clear of every due or exempt record that the keeper lacks.

**Test.** `TestASiteThatIsCutOffWhileCatchingUpServesTheKeysThatItHas`. It does not cover the mark for carried states.

**Cost.** A keeper that takes over 1 s to catch up costs its source one more pass over the changed keys, and its link about 2.5 bytes for each.

**What failed.** The first two versions of the case held on the old program: a few reads, or a token, are remembered and raise no floor.

**Still open.** The listed keys and all scans are refused for the split, since they might go back. So is every key if the split comes before the list, or if the link could not carry the live writes meanwhile.
