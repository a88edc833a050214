# Reads miss a write whose holders are frozen (open behind a thin link)

**Found by** a model-run tester with a record of all requests (`test/cases/fresh-reads/frozen-holders.py`).

**How it shows.** The host and the standby freeze while a saved write waits for a thin link. The far site elects a host, and serves the older value for as long as they stay frozen.

**Cause.** Records that are out of reach for 2 s are waived, and a frozen node is out of reach.

**No fix exists while an `OK` waits for only one site.** Take a far site F, and two runs that are the same up to a time T.

1. At T the host and the standby save `SET beds 9` and answer `OK`. Both freeze before a packet about it has left their site.
2. At T nobody writes, and the link to F is cut for an hour.

F gets the same packets in both: all up to T, and none after. A write is saved by two nodes of one site, so nothing need leave it first. In run 2, F is an island, and must serve `beds` within 5 s. So it does in run 1.

**It is a trade, and no impossibility.** This page first said that no fix exists. A model-run tester tried to refute that. It found no packet that reaches F in only one run, but named two other write paths. Neither was built or run.

| Change | What it closes | Price |
|---|---|---|
| Hold each `OK` until every site has the batch, or that site's 2 s have run out | All: run 1 gives no `OK`. A split costs one wait of about 2 s | The farthest round trip on every write, and a thin link paces the whole island |
| Put the standby on another site than the host | The freeze or loss of one site no longer takes both holders. With two sites that is the case's scene | One link's round trip on every write |

**The part that was fixed** is [a cache that leaves its keepers](moved-cache-served-what-it-knew-was-old.md): there a node knows of the debt, and its site loses nothing if it refuses.

**Considered, and not built.** A site whose link lags could be sent the hashes of the waiting keys ahead of the feed, and refuse those keys for the split. That would pass the case, in which the link still has room for them.
But F cannot tell frozen holders from a radio that fades and then drops, and the keys that wait in a lagging feed are the busiest. With the load of the `thin-host` drill, one second's writes
touch the keys of 47% of all reads (computed from its Zipf weights, as if all sites shared them). They would be refused until the heal, and a counter is never set anew. That is the blackout which the waiver exists to prevent, for values that the split makes old within seconds anyway.

## Fixed for sites that keep up

**Fix.** A keeper of the host's site [holds each `OK` until another site has the write](../decisions/offsite-ok.md). That also covers the loss of the host's site.

**Tests.** `TestASiteThatFreezesJustAfterAnOKLeavesItsWriteWithTheOthers` and `TestAWriteOutlastsTheLossOfTheHostsSiteJustAfterItsOK` fail without it. The case now holds.

**Cost.** One round trip to the nearest other site, and at most 0.8 s, for the writes of the host's site only. In the simulator, with 30 ms syncs and a radio of 100 ms, a write on the host went from about 57 to 161 ms.
On `tidewater`, alternately with 0.4.0, the calm median at the host's site was 93, 134 and 88 ms, against 104, 81 and 95. The runs with 134 and 104 had a busy machine, so the cost there is within the noise. All three runs kept every promise.

**Left.** Every other site is behind a thin or full link (`test/cases/fresh-reads/frozen-holders-behind-a-thin-link.py`). The decision has the attempt that failed.
