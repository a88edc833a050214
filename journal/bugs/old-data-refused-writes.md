# Small writes to keys with large values or losers were refused for ever

**Found by** three model-run testers: of clients, of merges and of the operator's tools.

**How it showed.** A pipeline of 127 `SET … NX` on keys of 20 kB got `TRYAGAIN` at every try, and so did the plain write beside them. After a merge so did one `DEL` of 120 such keys, and `atoll import` over 500 keys with losers of 5 kB.

**Cause.** A request must fit one batch of 2 MiB. Its entries also hold the losers that it archives, and the whole state of each key that it leaves unchanged. The server packed commands into a request by their own bytes alone.

**Fix.**

- The host logs that old data ahead of the request, in batches of its own (`order/ahead.go`). It finds it by a run that it takes back. Logging a state again, or archiving a value that has lost, changes nothing that an app can see, so a crash in between is harmless. The request itself is still one batch.
- The requester answers only if it also holds those batches. Otherwise an app could be told that `NX` failed, and then not find the key.
- The server counts what the keys hold when it packs commands, so one command cannot make another fail.
- A request that is too large with the states that it carries leaves out those that the host itself wrote.
- One command with over 16 MiB of old data gets `ERR`, as does an `ATOLL.REPLACE` that displaces over 2 MiB. `import` and `restore` halve such a batch.

**Tests.** Those of `order/ahead_test.go`, `TestWritesToLargeKeysShareNoLargeRequest` and `TestABatchWithTooMuchOldDataIsWrittenInParts`.

**Cost.** One more look at the store for each pipelined write. The island's other writes wait while a command's old data goes to the standby.

**Rejected.** Sending a refused request's commands again one by one would put them behind the pipeline's later writes. Splitting a request over batches would let a crash save half of it, under a name that `ATOLL.OUTCOME` calls not saved.

**In `cases/`:** `commands-run/pipelined-nx-refused-for-ever`, `commands-run/pipeline-refused-for-ever`, `backups/import-refused-over-conflicts`.
