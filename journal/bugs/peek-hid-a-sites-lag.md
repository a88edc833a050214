# A site that had fallen behind called its old values fresh

**Found by** a model-run field test. Chatter outran a clinic's link, which then broke. `ATOLL.PEEK` gave an age of 8 ms for a value that had been replaced 31 s before the break, and the status named no lag.

**Cause.** A real split waives the records that a site lacks, so that it can serve. The age went by the same verdict.

**Fix.** Each node keeps marks of which records existed when, a second apart and thinner with age (`island/fresh/behind.go`). A copy that lacks a due record is dated by the last mark without it. The status has `behind_s`, and the warning `left_behind`.

**Not chosen.** The time at which the copy was last fresh needs no marks. But a site that has trailed by 30 s for an hour would call its data an hour old.

**Test.** `TestASiteThatWasBehindAtABreakSaysHowOldItsCopyIs`.

**Limits.** The age is that of the whole copy, so it is too high for a key that the site has written since. It is unknown after a restart in the split. A site knows only of the records that its last proof named.

## Collections

A peek gave a collection's type and no members, so a lone node could not show a patient's hash. A keeper now gives the size and up to 1,000 members, to a user who may read them all. A stream still gives only its type. The case is `fresh-reads/peek-hides-a-collections-members`.
