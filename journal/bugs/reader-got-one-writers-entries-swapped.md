# A reader got one writer's entries out of order

**Found by** a model-run tester who checked a record of clients.

**How it showed.** After a heal, `XREAD` gave a connection's new entries before dozens of its older ones.

**Cause.** The host added to its own run, whose readers had yet to be led through the other side's. It did so both while those entries were on their way, and between their arrival and the chore that joins the runs.

**Fix.** A host that has all entries joins the runs before it adds one. One that may lack some adds to a run that waits, and joins that last (`stream/waiting.go`).

| Option | Verdict |
|---|---|
| Refuse `XADD` in a merge | The manual promises that it goes on. |
| Link to the other run with an open end | That run may go on in a third island, and readers would miss the rest. |
| Hold back only the entries of the other side's apps | Two entries that one host saved would still swap. |

**Test.** `TestAReaderGetsOneWritersEntriesInOrderThroughMerges`, and the case `record/follower-gets-one-writers-entries-swapped`.

**Cost.** It needs feature level 2. While a merge brings entries of a stream, the host's side's `XREAD` now waits too, and then gets second IDs. Groups go on. Until the host's next look at a stream whose runs have changed, an `XADD` with an exact trim reads the graph: 59 to 70 µs for 49 to 58, in three runs on a shared machine.
