# After a gap, a changed stream gave no event

**Found by** a model-run tester of recorded runs, and one of clients (`test/cases/record/merged-stream-gives-no-event.py`).

**How it showed.** A subscriber got `stale` and `fresh`, but nothing for a stream that had new entries. A merge or a slow reader caused the gap.

**Cause.** After a gap a key has only the event of its last write. A group's read and the host's tending have no name, and were dropped.

**Fix.** Between `stale` and `fresh` those two are sent as `xadd`.

**Test.** `TestAfterAGapEveryKindOfChangeGivesAnEvent` tries every kind of event.

**Cost.** More events after a gap.
