# A reader whose ID was past the end of its expired stream got nil for older entries

**How it showed.** In 4 of 12,000 histories with expiry. A side wrote a stream past a deadline that only the other knew, and the merge hid those entries. Its reader then got nil, though the other side had begun a new stream a moment before.

**Cause.** A join mints IDs a few milliseconds ahead of the clock, so the reader's was later than the time at which the head says that the stream ended. An unknown ID that is above all others passed for one that the node was about to get.

**Fix.** If an earlier stream has ended under the key, such an ID gets `STALE` with a way on. That suits both: a node that is a moment behind answers the next read.

**Test.** `TestAReaderWhoseIDIsPastAnEndedStreamIsToldOfOlderEntries`.
