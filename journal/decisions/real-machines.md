# Real machines, after the redesign

## The questions

One machine of 32 cores leaves three open.

1. Does a saved write survive a real power cut, with the new logs, checkpoints and asynchronous syncs? A killed process keeps the page cache, so a local drill cannot tell.
2. Does a site that loses power at peak load return within the 5 s? It did not in six runs of six before. `tidewater` takes 27 of one machine's 32 cores,
   and waits 4.4 to 5.3 s where the simulator, with free processors, waits 3.25 s. Only separate machines show how much of that is the design's.
3. Does `ocean` hold? `ocean-light` collapses on one machine, whose cores its 1,000 processes fill, so it says nothing of the design.

The first two need twelve machines, a site each, and one for the clients of the site that loses power. The third needs thirty.

## Method

Virtual machines of 8 cores, a site each, with a 1500-byte MTU. Between machines there was a round trip of 24 ms and 2% loss, and inside a site neither.
Each site's clients ran on its own machine, but for the first site's. Traffic goes through tunnels that use up to a core of each machine.
Some machines lost a third to a half of their time to other tenants, so these waits are no benchmark.

## Power cuts

`district`'s 60 nodes on six machines took 10,000 writes and 20,000 reads a second. All six lost power three times, within 1.5 s of each other, and unsynced writes were dropped: in calm, in a split, and under a second into the merge.
The first site was 10 ms from the rest, with no loss. **Every promise held,** in 2.5 million checked operations, and no folder was damaged. That is one run, at `2870311f`.

## `tidewater`

| Longest wait, s; one run each, on different machines | `2870311f` | `dc6907a8` |
|---|---|---|
| A split in halves; its heal | 3.48; 0.70 | 3.22; 1.44 |
| The site of host and standby loses power | 4.00 | 3.77 |
| Its 46 nodes start together | **6.18** | **5.78** |
| That site is cut off, under a second after it took the duty back; it returns | 4.61; 0.67 | 3.74; 1.39 |
| The host is killed | 1.39 | 1.06 |
| Breaches of the 5 s, in 4.5 million writes | 6 | 6 |
| Reads refused | 0.19% | 0.025% |

**Both runs broke the 5 s promise at the start.** Nothing was lost, and no answer was wrong. With processors to spare, heals come near their goal of 1 s. Splits still miss their 3 s, so I was wrong to put those waits down to the one machine alone.

In the first run the site's keepers took 9 to 12 s to open their folders. Meanwhile ten caches made themselves keepers, and fetched whole copies. After [that was mended](site-start.md), none did.
Opening still took 12 s. All six breaches were then at one cache, which was using other sites' keepers: it lost its link to one and searched for another, 3 s after it started. I did not trace why.

## `ocean`

One run at `514fc4a7`, on thirty machines: 65 s at 60,000 writes a second, and then 65 s at 100,000, with ten reads for each. **It misses at both rates.**
**Its answers were not checked:** the checker ran out of 32 GiB on the 5.5 GB of records, most of which are the final copies of 91 keepers. These figures are the generators' counts.

| Time, s | What happens | Writes saved a second, thousands | Reads served |
|---|---|---|---|
| 0 to 26 | Calm, and a split | 58 | All but about 0.3% |
| 26 to 52 | The merge | 20 to 27 | Nearly all |
| 52 to 61 | The host is killed, in that merge | 0 | None |
| 78 to 95 | Two islands, at the full rate, with a backlog | 84, then 129 | 94% |
| 95 to 113 | Their merge | 16, then 48 | 43 to 65% |

- The host's machine was 81 to 90% busy in the first merge, and over a third of its time was stolen. I did not trace whether the host's loop, its questions or credit then set the rate.
- The dead host stayed in the view for 5 s. Of its neighbours all but two had dropped it after 3 s. Those two were on a machine that had 46% of its time stolen. [Failover still waits for the slowest hub](fan-out.md).
- "A path cannot carry the feed" was logged about 45 times, mostly of starved machines and not of thin paths, and 21 keepers left the feed.
- Loading 10 million keys took 333 s. The loader waits for the slowest keeper in each round. A keeper then takes 0.9 to 1.1 GB.
- My first attempt gave the generators a start that had passed, so its faults hit an idle mesh. Each split and kill had a new epoch called in 1.2 to 1.3 s.

`ocean-light` on one machine of 32 cores collapsed in one run: its 909 caches took 18 cores at only 5,000 writes a second. Two more runs ended early, as the generator ran out of file descriptors.

## The second visit: its questions

Written before the machines were borrowed. One machine cannot run `ocean`, and cannot cut power.

1. What is the highest rate at which `ocean` keeps every promise, with its answers checked, and what limits it in a merge? Thirty machines, a site each.
2. On the release's code, does the host's site return from a power cut within the 5 s, and does every saved write survive a cut of the whole mesh? Thirteen machines a run.
