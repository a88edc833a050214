# A capped stream grew past a full store's limit

**Found by** `limits/capped-stream-outgrows-a-full-store`. With a cache off, 400,000 `XADD … MAXLEN ~ 1000` took 36 MiB against a limit of 8, and a host ran out of memory.

**Cause.** The host weighed a trimmed entry as its name and value given back. But the name stays until it is freed, which waited for the absent node.

**Fix.** Only the value counts as given back. So such an add is growth, and is refused once the store is a quarter past its limit, as deliveries are. No other write relies on room that a delete gives back.

**Test.** `TestAnOverfullStoreRefusesDeliveriesAndTakesTheirEnds`, and the case.
