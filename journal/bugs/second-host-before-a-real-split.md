# A side elected a host before its split was real

**Found by** model-run testers of reads and elections, of a record against every promise, and of other systems' bug reports
(`test/cases/one-host/bridged-break-two-hosts`, `one-host/two-hosts`, `fresh-reads/swap-gives-stale-reads`).

**How it showed.** Two hosts granted the same locks while a path joined the sites. A gap of 1 s before a satellite gave reads 2.9 s stale.

**Cause.** A side elected after 0.8 s. A split is real after 2 s, and two small nodes meet only in a 1.5 s round of probes.

**Fix.** A side opens an epoch at once only if the standby has reported, or all nodes but one have. Otherwise it waits 2.3 s from the loss, and longer while a
handshake is under way. The call overlaps that wait, and the wait overlaps the one for reads. Limits count from the side's last service.
Probes and stray packets are no longer signs of contact, and the search's own limit is gone.
Reports now travel in the adverts' class: a caller waits for ever on a leader that it can see, and its report could queue behind writes. No run has shown that, and it has no test.

**Tests.** Those in `sim/second_host_test.go`.

**Cost.** A split, or the death of both leaders, stops that side's writes for 3.1 s, not 1 s. A rejoin over a long path is slower than a second host was.
With a gap of 1.4 s before a 640 ms, 3 Mbit/s satellite and 900 writes/s, a real drill broke `short-outage` for 212 of 46,313 writes, by up to 7.5 s from the heal. It passed before.

**Tried for that, and dropped.** A fresh window for the requester on a longer route gained nothing. Refusing at once the held writes that cannot be answered in time brought most under 6.3 s
from the cut, but left some at 8 s: the link is full with the backlog, and compare-and-sets wait for reads. Resuming a link with no handshake would save about 1 s. That came [later](gap-before-a-satellite.md).

**On the way.**
- Retries queued for 1 s behind the replay of held writes. They now go first.
- The end of a search was urgent news, and overtook the island that it had found, so views held one node of it.
- The host's crash failed its 750 ms test on some seeds. A new host refuses a write from before its time if the key has changed, and the retry costs a pause and a round trip.
  Writes that were sent once took at most 734 ms on 41 seeds. The refusal protects a session's order, so it stays, and the test allows retries 150 ms more.

## Woken leaders waited for a site that was long gone

**Found by** a model-run tester of the fix (`test/cases/short-outage/woken-host-stops-island`, `short-outage/one-pause-waits-twice`). With a site away, leaders that stalled for 1.1 s in every 2.6
stopped their island's writes for 20 s. One pause of 2.9 s stopped them for 5.7 s.

**Cause.** A woken caller counted every absent node as missed from its waking, so each stall began the 2.3 s anew.

**Fix.** A report says whether its sender overslept. One that did not would know of another epoch on its side, so the caller then counts each absence from its true start.
If every member has slept, the wait is as before.

**Test.** `TestLeadersThatKeepStallingServeWhileASiteIsAway`. The first case now waits 2.0 s. The second was mended [later](one-pause-two-waits.md). **Cost.** One byte in a report.

## A site that was slow to see a break served old reads

**Found by** `TestASiteThatIsSlowToSeeABreakServesNothingOld`, on 3 seeds of 20, once the other side's first write came 2 s later.

**Cause.** A silence counts for only 0.5 s after its links have dropped. A site that had stalled through the break then served again, before its split was real.
The gap is older than the wait, which only moved the test's reads into it.

**Fix.** Nodes that leave the view after 2 s of silence count as rivals, as do those that leave after 1 s with no proof. The test passes on 40 seeds of 40.

**Cost.** Such a site's reads, which had stopped already, stay stopped for up to 1.5 s more.
