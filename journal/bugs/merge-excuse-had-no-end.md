# A merge's excuse for old answers had no end

**Found by** a model-run tester of disks (a keeper with no room for a parcel), and by the field drill in which the best node rejoins behind a link of 1.5 Mbit/s.

**How it showed.** The keeper gave the old value for as long as its disk stayed nearly full. In the drill, values 40 s old were read, and `INCR` and `IFEQ` acted on them.

**Cause.** The other side's records were exempt "until they have come", and one set served two purposes: what the host need not wait for, and what a read may miss.

**Fix.** The two are now apart (`internal/fresh/excuse.go`). Exempt records still hold up no election and no host. A read may miss them for 25 s in reach, and not at all on a
copy whose disk has failed in the merge. Such a keeper says so in its account, its caches go elsewhere, and it serves through a keeper of its site if one can.
After the 25 s a keeper also refuses every write but a plain `SET`. A request carries its keeper's states, so the host need not be gated.
A real split waives these records like any others, so a site that is cut off again serves again.

**Tests.** `internal/sim/late_merge_test.go`; each failed before the fix.

The drill ran on 4 cores, cut to four nodes a site and a third of its reads. Before the fix, two runs of two failed `fresh-reads`, `one-order` and `session-forward`.
After it, three of three gave no wrong answer. They refused 7 to 34% of reads (before: 1 and 17%) and saved about 6% fewer writes. All five broke the 5 s limit on writes.

**Cost.** A merge that takes over 25 s refuses reads and conditional writes on the nodes that it has not reached. The storms take 4 to 15 s. Runs on real machines have taken 35 to 43 s.

**Rejected.**
- Ending the excuse only when the merge makes no progress. The drill's merge trickles on for 40 s, and the checker rightly calls a read wrong from 30 s.
- Making the records due. The next host would wait for them, and all nodes of a side would lose their standing together.
- Serving through another site whenever a merge is late. Commands outrank parcels on a link, so that merge might never end.

**In `cases/`:** `fresh-reads/nearly-full-keeper-serves-old`.
