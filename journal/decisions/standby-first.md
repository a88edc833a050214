# The standby syncs first, and its marks settle every write

**Problem.** A write that was on its way when the host died is either resent, at the risk of counting
twice, or answered `UNCERTAIN`. The design offered two orders: host and standby sync together, or the
host syncs only after the standby has.

**What decides it.** Under a partition the host cannot tell whether the standby has a record, and the
standby cannot tell whether the host is alive. So exactly one of them can be the authority on where the
log ends, and the other's crash is the one that leaves doubt.

| | Authority | Host crash | Standby crash | Cost |
|---|---|---|---|---|
| Together | host | all writes in flight are uncertain | none | – |
| In series | standby | none | the few proposals in flight | one more sync in the path |

A wrong guess on the way: that the syncs could overlap if a restarted host treated its unconfirmed
records as tentative. It cannot know which were confirmed unless it syncs a commit mark before it
answers, and that is the series again. A second: that a host which loses its standby could propose its
unconfirmed records again to the next one. A requester may already have been told by the old standby's
marks that they never happened. So the host drops them, and the log goes on only where the standby says
that it ended.

**Chosen: series.** The writes in flight to a host are a WAN round trip's worth (thousands at peak); those
in flight to a standby are a LAN round trip's worth, and the host stops proposing once an answer is
overdue. `TestNoAnswerIsUncertainWhileTheStandbyIsInReach` holds a host crash, a handover, a swap and a
merge to zero uncertain answers.

**The other order, measured.** In `c8c0369` the host syncs each proposal into a tail of its own, and publishes
it once both syncs are done. Waits are p50 / p99 / p99.9 in ms, on [the bench](write-tail.md). Bytes and packets
are the same.

| | In series | Together |
|---|---|---|
| Tidewater, 0.5 ms syncs | 47 / 88 / 101 | 46 / 87 / 100 |
| Tidewater, 20 ms syncs | 148 / 227 / 257 | 119 / 194 / 221 |
| Backcountry, 0.5 ms | 78 / 694 / 743 | 78 / 692 / 750 |
| Backcountry, 20 ms | 179 / 820 / 869 | 151 / 784 / 830 |
| Tidewater's outage at a host crash, 0.5 ms and 20 ms | 0.78 s, 1.10 s | 0.83 s, 1.07 s |
| `UNCERTAIN` at that crash | 0 | 0, but unsoundly |
| `UNCERTAIN` at backcountry's standby crash | 46 | 0 |
| Chaos seeds that fail, of 300 | 0 | 93 |

That side still trusts the standby's marks, so it has two authorities. In 28 of the seeds the first finding was a
phantom or a wrong count, such as a refused write that showed up later. Most of the others did not converge, and
were not examined. A sound version must ignore the marks, and was not built. Its host crash would be like losing
host and standby at once, which left 4,800 writes uncertain on tidewater, and 12,600 with 20 ms syncs.

So the series costs 1 ms on a fast disk and about 33 ms on an SD card, and it stays. With 20 ms syncs neither order meets
tidewater's goal of 115 ms, since the keeper that answers syncs too. Overlapping that sync with the host's might save
as much with one authority, but answers would then need a second message. It is not built.

**Consequences.**

- A duty is tied to one boot and one link session. A restart is then a seal, so sealing needs no disk
  write, against the design's "one durable step". The tail is durable anyway.
- The standby does not show its tail. Otherwise a record would be readable while on one disk. A tail
  whose host has gone is offered to the present host, and goes through the new standby like any proposal.
- Answers ride in the batch, so an answer cannot overtake the feed. That costs about 12 bytes a write.
- Followers pass a batch on before their own sync, against the design's "syncs before it forwards". The
  batch is on two disks by then, and a sync for each hop would be five more in the longest path. They
  sync within 25 ms, or at once if one of their clients is waiting.
