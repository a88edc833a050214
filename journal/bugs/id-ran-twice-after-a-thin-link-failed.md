# After a thin link failed, an ID ran twice on one connection

**Found by** a model-run tester of the mesh (`test/cases/mesh/once-runs-twice-after-thin-link-fails.py`).

**How it showed.** An `ATOLL.ONCE` was saved over a thin link, which then failed. Its repeat ran on top of the first run, and an `APPEND` stayed doubled.

**Cause.** The node carried the written key's state to the new host, but not the ID's note.

**Fix.** The node makes the note from the answer, and keeps it as a [trace](write-built-on-an-older-row.md). A repeat brings it along if the source lacks anything that the node has shown. Hosts already take a note that comes with its guard.

**Cost.** One more remembered entry for each ID that passes through a cache.

**Test.** `TestAnIDThatWasSavedOverAThinLinkRunsOnceAfterACut`.
