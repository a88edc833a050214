# A group missed a restored entry that it had never had

**Found by** a model-run tester of streams.

**How it showed.** An entry was trimmed before a group read it. The group read a later one, and a restore brought the first back. The group never delivered it.

**Cause.** A group has one mark in each run, which passes over removed entries.

**Fix.** A read that passes over some notes their numbers in one more row (`stream/skipped.go`). Any entry with such a number is new to the group. Two gaps become one once no entry is left between them, so a group that keeps falling behind a trim has one. A restored entry from between them is then delivered a second time, which a group may do.

Delivering all restored entries again would need no row, but a plain restore would repeat every finished job.

**Test.** `TestAGroupGetsARestoredEntryThatItNeverHad`.

**Cost.** It needs feature level 2. `XREADGROUP` looks up one more row for each run, and writes it after a gap. Of the gaps that `XDEL` leaves between live entries, a run keeps the last 16.
