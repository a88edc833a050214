# Restored entries lost to an earlier trim

**Found by** a model-run tester of the operator's tools.

**How it showed.** Both sides of a split trimmed a stream, and one then restored it. The entries vanished again at the merge, with no conflict.

**Cause.** A delete of a stream's row beat any value, however late.

**Fix.** An entry or group that is restored or copied is dated, so the later write wins.

**Test.** `TestARestoredEntryBeatsAnEarlierTrim`, and the case `ops/restored-entries-lose-to-an-earlier-trim`.

**Cost.** It needs feature level 2. A restored entry takes about 4 bytes more.
