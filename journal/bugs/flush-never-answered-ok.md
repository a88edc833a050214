# A flush never answered OK while a node was away

**Found by** a model-run tester of the known issues (`known/flush-never-answers-ok`).

**How it showed.** With a cache off, `FLUSHDB` had deleted 2 million keys, and still ran out of time at every try.

**Cause.** It answers `OK` after a whole round of the keys, and their markers stay while a node is away.

**Fix.** After every 16 pages it counts the keys, and ends if none is left. A round that spans several calls was rejected: it would miss keys written between them.

**Test.** `TestAFlushStopsListingDeletedKeysOnceNoOtherIsLeft`.

**Cost.** One more read in 16.

**Left.** A store that keeps a stock, or keys that the user may not write, still needs the whole round.
