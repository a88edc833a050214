# A second reading of the judges, and an outside check, for 0.4

A model that wrote none of these changes read each one, and then recorded real processes under faults. The verdicts are model-read.

## Verdicts

| Change | Verdict |
|---|---|
| Checker: a `DEL` that answers 0 may be a write after a doubt | **Too loose.** The marker had no end, so it explained the loss of any later write. It now ends with its answer |
| Audit: the same | **Too loose.** Any doubt of the key would do, even a later one. It must now be earlier, and of that node or session |
| Checker: a total may fall by a twin | **Too loose.** It counted twins that were sent after the higher total was read. Tightened. A fall of that size is still allowed for the rest of the run, since a record does not show when the twin was taken back |
| Checker: an ID counts once in the end | Stricter, but **not applied to a gated key**. Mended |
| Checker: gates by key and node | Stricter |
| Audit: an ID counts once in the end | Stricter. The last release breaks it 127 times in one run |
| Simulator: a phase begins when records can cross | The judge's mistake. It dated a holder from before it had the record |
| Simulator: a view that loses the others again counts anew | The judge's mistake. The new count needs a full 2 s, in a break that the network began |
| Torn reads go by parts and 0.3 s | Sound. Parts are what the judge of freshness uses, and join after 3.5 s in any case |
| A tail that is only proposed; flapping; thin links; a three-way history; megabytes over a long link | Stricter, or as strict |
| Five open seeds replaced by scripts; the test of one tie replaced; a case's key halved | Accepted on their authors' notes. That case has not been seen to fail since |

The three gaps in the checker have tests that failed first. Every planted bug with a script is still caught.

The reader then changed the audit twice. `rank` gives an incumbent its documented 5 s; the last release broke the old check as well.
A key with no marker may have a version of 16 digits, which covers earlier writes only if the key had a delete.

Another model read those two, and the tests that the spare `meta` changed. These verdicts are model-read too.

| Change | Verdict |
|---|---|
| Audit: an incumbent's 5 s | **A little too loose.** The manual asks for a feed of over 0.5 Mbit/s. The check spares any host of a majority, so an idle one could be 5 s late unnoticed. One that never gives way is still caught, 10 s into a phase and at the end. Neither branch has a test |
| Audit: a key with no marker | **Too loose, and not mended.** Any delete of the key will do, even one from before the write. A made-up record had a `DEL`, a saved `SET`, a read of it, and an end with no value at a higher version of 16 digits. On a `reg` or `cond` key it broke no promise; with an empty version it broke `saved`. Other checks still fail `swap`, `cas` and `own` keys. Freshness and sessions use the same mark. It should cover only writes that a delete can have followed. There was no time to try that on real records |
| Audit: conditions on such a version | As strict as the manual, which lets any of them, or the empty one, stand for the key |
| Tests that lose both `meta` files in place of one | As strict. The same loss now takes two files, and the loss of one has stricter tests: all records held, no damage, both written again |
| Limits on the number of files, each one higher | As strict. The limit on bytes and the search for a dropped value are the same |
| The clones in `TestCopiedFoldersMeetTheirMesh` get the original files | As strict for a cloned machine, and a plain copy has a new test. The promise holds only where a copy changes the file's birth time. The unit test skips where there is none |

The first two were tightened later, with tests that failed first (`test/audit/excuses_test.go`). A key with no marker covers a value only if a delete ended after its write was sent; one with no answer counts for 30 s more.
An incumbent gets its 5 s only if the recorded writes can have made its feed. A real record of 648,597 commands passes both.

## What the record showed

15 nodes under the audit, and 13 under an independent recorder, on four busy cores. The recorder checks the promises of 0.2.

| Finding | Cause |
|---|---|
| Audit: 64 and 229 resent IDs counted twice for good | Two features of one day. Islands with different floors count a missing key on different blank bases, and the correction knew only the winner's own. Fixed in `record/twins.go` |
| Audit: 243 reads over 2 s old, after a break of 1.4 s | Nodes of an earlier split gave the side a host at once, and the hold-down then kept it out for 3 s. A link whose only break was under 2 s is no longer held. A script failed on 19 of 60 seeds, and on none after |
| Audit: two hosts until 2.6 s after a heal | That side had parted, after four splits in 7 s. The last release parts at the same moment. Open, as the limit on flapping paths |
| Recorder: a `DEL` of a missing key raised its version, 7 times | Each followed a doubt. But a doubt never ends, so every later such `DEL` beat other islands' writes. It is now a write only until one outranks the doubt |
| Recorder: plain increments, resent to the same node after 0.8 s, counted twice (three runs of four) | The node had not stalled; its host was out of reach. [Chosen](doubt-only-after-a-fault.md), though the last release promised otherwise |
| Recorder: five old reads at a lagging site, 3 s into a split | Each side serves what it has |
| Recorder: `UNKNOWN` at rest | One, from a node that had just started, once lost disks are written off |

After the fixes, the audit passed the seed with the 229. The seed with the old reads showed only the two hosts after a parting.

Four random drills held. Two cases, of a flapping path and of a hung host, held three times each, and so did their controls.

## Scripts

- **A brief meeting, and then a real split,** stopped writes for up to 5.8 s. A node heard of the meeting 7 ms before its relay, which dropped its writes, and it asked after them a second later.
  The relay now keeps them for 100 ms: 9 of 50 runs were late, and none is. On a round trip of 700 ms, 29 of 192 runs still wait 5.05 s, and one 6.55 s. The last release had other late timings, of up to 5.8 s.
  A wrong guess: that the 6.55 s came from the new host's wait for young records. It is the same without that.
- **A link that works one way** cost 4 s, since a late probe restarted the search. A prober now counts only if its path can have come up in time.
- Resent IDs, unanswered `SET`s and deadlines through random splits and crashes: 444 seeds held. With no corrections 10 of 10 fail, and with no claims 8 of 10.
- Brief faults on each new host and standby: 720 runs repeated no total. Without two of the rules for answers, 1 of 120 does.
- Chains of ties got no new script. The recorder's `MGET`s showed no half of an `MSET`.
