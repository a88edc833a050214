# A reader missed what was added to a copy that was put back

**Found by** a model-run tester of collections.

**How it showed.** One side put an earlier `COPY` of a stream back, and added entries. The other side's reader never got them.

**Cause.** The copy kept the row that lets a host add to its run, so the run's numbers were used twice.

**Fix.** The host blanks that row whenever it is set by anything but a stream's command.

**Test.** `TestAReaderGetsWhatWasAddedToACopyThatWasPutBack`, and the case `types/reader-misses-entries-after-a-copy-is-put-back`.

**Cost.** None.
