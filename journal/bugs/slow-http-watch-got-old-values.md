# A slow HTTP watcher got values that had long been replaced

**Found by** a model-run tester of clients. Case: `watches/slow-http-watch-gets-old-values`.

**How it showed.** Twenty keys changed at 400 KB/s, and a client of `/v1/watch` took 100 KB/s. After 30 s its values were 24 s old, and still ageing.

**Cause.** A watch limits the unsent bytes in its socket. For HTTP that socket is the pair inside the node. The client's own connection took megabytes,
so the inbox that keeps each key's latest never had anything to replace. The bed board's `/events` had the same fault.

**Fix.** A watch that stands in for an HTTP client limits that client's socket and the pair, to 16 KiB each. The bed board sets a small send buffer, which works on any system.

| Oldest value, at 100 KB/s | 20 keys of 1 KB | 200 keys |
|---|---|---|
| Before | 24 s | not run |
| 64 KiB in the client's socket, as on the app port | 1.6 s | 4.6 s |
| **16 KiB** | 0.9 to 1.0 s | 3.8 s |
| `ATOLL.WATCH`, for comparison | 1.1 s | 2.5 s |

**What is left.** Keys that outgrow the inbox's 64 KiB wait in line behind it, so HTTP has more on its way than the app port. The amount is bounded.
The 200 keys need 2 s for one pass, and their 3.8 s would fail the case's limit of 3 s.

**Cost.** The first 100,000 values of a fast watch took 0.66 to 0.84 s, against 0.66 to 0.73 s (four runs each, on a shared machine).

**Tests.** `TestASlowWatcherSkipsToTheLatestValues` and `TestASlowPageSkipsToTheLatestCounts`. Both fail without the fix.
