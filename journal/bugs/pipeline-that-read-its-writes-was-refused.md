# A pipeline that read its own writes ran out of time

**Found by** a model-run tester of commands (`test/cases/commands-run/pipeline-that-reads-its-writes-is-refused.py`).

**How it showed.** 150 rounds of `SET` and `GET` of one key, 100 ms from the host, were mostly refused.

**Cause.** Each read waited for the write before it, and the next write for that read. So each round took a round trip.

**Fix.** Once a pipeline has used an eighth of its time, such a read goes to the host among the writes, as a transaction of one command. Its answer is right because the host orders it between those writes. Reads go in order, and one that has gone counts as a write for those behind it, so no key goes back. If its request fails, it gets `STALE`. One of unknown size, such as a range on a cache, goes only after two small replies, and if the round trips that are left would outlast the pipeline's time. A first version counted one for every two commands, and so refused a large read that had the time (`commands-run/large-read-in-a-short-pipeline-is-refused.py`, `TestNoReadIsRiskedInAPipelineThatHasTheTime`).

**Tests.** `TestReadsBetweenTheWritesOfAKeyShareTheirRoundTrip`, `TestReadsOfUnknownSizeRideOnceTheyHaveProvedSmall` and `TestAReadWhoseRideFailsIsRefusedAsARead`.

**A loss that this caused.** At first a far node counted the coming round trip as time spent, so reads rode at once. The write behind one then left before its app's close was seen, and replaced that app's next value on another node, 5 times of 5 (`sessions/closed-pipeline-replaces-other-nodes`). Only time that has passed now counts (`TestAWriteBehindAReadIsNotSentBeforeItsPipelineHasWaited`). An app that closes later than that has the risk of any write that is on its way.

**A read was judged by the wrong size.** A model-run tester of clients found both ways.

- A read behind a `STORE`, `COPY`, `RENAME` or script went by its key's size from before, rode, and was refused as too large (`commands-run/riding-read-of-a-stored-set-is-refused`). Behind such a write no size now counts as known (`TestAReadOfWhatItsPipelineBuildsWaitsItsTurn`).
- A short range of a large collection never rode (`commands-run/pipeline-of-short-ranges-is-refused`). It now counts as of unknown size, if a trial on the node's own copy is small (`TestAShortReadOfALargeCollectionRides`). Each such read so runs twice.

**Cost.** Those reads take the host's time and a log entry each. About 250 share a round trip.

**Left.** Reads of over 128 KiB still wait their turn (`TestOpenLargeReadsBetweenWritesRunOutOfTime`). One may not fit a transaction's reply, and could not be run again once the next write has gone. `ATOLL.GET` and a transaction that only reads do not ride either.
