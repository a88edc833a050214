# Two requests kept a host busy by replacing each other's fetch

**How it showed.** In the simulator's cut merges, a host took a thousand steps with no pause.

**Cause.** On a large stream, an `XADD` with an exact trim wanted all the rows, and a group only a sample. Each found the other's finished fetch, and began its own. The answers were known already, so each ended at once and woke the other request, until their second was up.

**Fix.** A fetch keeps the last one's finding that the collection is too large, so the `XADD` is refused.

**Test.** `TestStreamsLoseNoReaderThroughCutMerges` failed so on its first seed.
