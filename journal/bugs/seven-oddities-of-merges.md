# Seven oddities of merges (five open)

**Found by** a model-run tester of collections, who saw them and wrote no script. Each was then played on a host's sequencer. No fix has been tried. The open ones have tests in `internal/island/order/open_merges_test.go`.

| Oddity | Result | Cause, by reading |
|---|---|---|
| A renewed stream's reader gets old entries again | Open | The new stream's first run follows none of the old ones. |
| A string's `DEL` beats a later add | Open | Heads rank by their bases, so a set loses whole. |
| An `SREM` takes a new set's deadline away | Open | The old head has no deadline, and cannot tell that none of its members is left. |
| An expired member becomes a conflict later | Open | It waits in its row, and `Head.Lost` compares all hidden writes. |
| A lost member leaves the list | Open, until the host has archived it | No orphan is kept of a row that lost with its head. |
| A renewed hash comes back in half after a `DEL` | No longer shows | It loses to that `DEL` whole. |
| A pending entry has no consumer | No longer shows | A delivery beats `DELCONSUMER` in both rows; see `TestGroupsMergeByTheOrderOfTheirCommands`. |
