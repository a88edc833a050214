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

The method was as before, but each site's top three nodes had four threads, and the keys were loaded before delay and loss were set.

### Checking `ocean`

Each of thirty generators recorded the final state of all 10 million keys. Now only the host's does. Every keeper is still read whole, and compared by a 64-bit hash of all its answers.
The price: if two sites differ, the report names the nodes but not the key. Records took 0.5 GB at 60,000 writes a second and 1.0 GB at 100,000, and the checker 5.6 and 10.3 GiB, for 25 and 51 s.
Its memory still grows with the operations.

Loading took 62 and 66 s, against 333 s. Its rounds are now four times as large where links are fat. I did not measure that apart from loading with no delay or loss.

### `ocean`, checked

One run at each rate, at `0c8630b9`, before the release's last changes. A split at 10 s, its heal at 25 s, and the host's kill at 45 s.

| Writes a second, with ten reads for each | 60,000 | 100,000 |
|---|---|---|
| Longest wait at the split, the heal and the kill, s | 3.79, 4.40, 2.31 | 4.66, **14.67, 14.63** |
| Writes unsaved | 0.12% | 21% |
| Reads refused | 0.001% | 17% |
| Identical after, s | 8.2 | 9.8 |
| Checked operations, millions | 39.8 | 82.5 |
| Promises | **All held** | `short-outage` broke. Nothing was lost or wrong |
| The host's loop, share of a core: calm; in the merge | 65%; 71% | 77%; 75% |

**The goal of 100,000 is missed.** That rate was carried in calm and through the split. The merge saved 47,000 to 79,000 a second, and retries then kept the mesh behind.
The host's one loop is the likely limit, though the profile does not prove it: its share did not rise as its work fell behind, on a machine that was 70 to 80% busy or stolen.
Ordering was 44% of that loop, applying batches 22%, and sending on links 15%. No rate between the two was tried. The generator did not time either merge.
I cannot say how much of the gain at 60,000 is from quieter machines: the host's lost 1 to 8% of its time, against over a third before. The splits also differed.

### Power cuts

Three `tidewater` meshes ran side by side at `9c2e7f3a`, on their own machines. A split at 27 s, a heal at 62 s, a power cut at the host's site at 81 s, and its start at 97 s.
Faults were timed to 0.8 to 1.6 s, and the checker excuses such a window, so go by the waits.

| | First | Second | Third |
|---|---|---|---|
| Time stolen from the host's machine, in the first 40 s | 26% | 19% | 49% |
| Longest wait at the split, heal, cut and start, s | 3.92, 1.42, 4.20, 3.15 | Not checked | **14.97, 14.71, 13.55, 14.01** |
| Keepers open their folders, s | 7.8 to 8.7 | 10.2 to 10.9 | Not in the logs |
| Result | Every promise held | **Failed, by the generators' counts** | `short-outage` broke, and one connection timed out. Nothing was lost or wrong |

- **The second** kept up until the heal. From 75 to 83 s, mostly before the cut, no site served a read. `camp` served almost nothing from then until the load ended. I have not found the cause.
  `camp`'s machine lost 52 to 68% of its time from the split on. After the cut, the dead site stayed in the view for 9.5 s and was elected meanwhile, so the next epoch opened after 13.6 s.
  `camp`'s record came after my script's time limit, and went with the machines, so this run says nothing about losses.
- **The third** was behind from its fifth second, before any fault. It saved 60% of its writes and changed host three times for nothing.
- **A whole mesh:** `district` on six machines of four cores lost power twice, once in a split. Nothing was lost or wrong in 12.9 million operations.
  Writes waited 1.8 and 1.6 s at the starts, but **10.6 s at the heal** between them, worst at a site whose machine lost 60% of its time.
  I did not cut all of `tidewater`, whose generators share its machines.

### Not done

Opening a folder is no faster. The generator's lack of file descriptors on `ocean-light` is not mended. `ocean` did not run on the final code.
The visit took 251 core-hours. About 155 of those were idle, as my session stalled twice while it held thirty machines. Start, run, fetch and give back in one unattended sequence.

## The third visit: its questions

Written before the machines were borrowed. The second visit ran before the release's last fixes, and two of its three `tidewater` runs failed. One machine can neither cut power nor run `ocean`.

1. On the final code, does every saved write survive a power cut of the whole mesh, and does the host's site return from one within the 5 s at peak load? Three runs, on 13 machines for `tidewater` and four for `district`. One more runs before the last fixes, so that a finding can still be mended.
2. Does `ocean` still keep every promise at 60,000 writes a second? One checked run, on thirty machines.

The method was as before. `district` had three machines of eight cores, with two sites each, and its full load. Probes between the machines timed each fault, mostly to within 0.3 s.

### Power cuts, again

The early run was at `90d13d17`. The other three were at `98eb50bc`, one fix before the final code, in turn on the same machines.

| Longest wait, s | Early | First | Second | Third |
|---|---|---|---|---|
| `tidewater`: the split; its heal | 3.05; 0.39 | 3.13; 0.72 | 3.07; 0.79 | 3.66; **9.07** |
| The host's site loses power | 3.18 | 3.45 | 3.70 | 3.80 |
| It starts again | 3.67 | 4.42 | 3.91 | 3.66 |
| All of `district` starts after a cut in calm | 1.52 | 2.15 | 1.84 | 1.67 |
| After one in a split | 0.56 | 1.02 | **10.15** | 1.73 |
| After one 1.5 s into a merge | 2.69 | 1.33 | 0.63 | 2.85 |

**No run lost a write or gave a wrong answer.** Each checked about 42.6 million operations of `tidewater`, and 13.5 million of `district`.

- **The site's return kept the 5 s in all four runs.** Its keepers still took 6.6 to 10.0 s to open their folders. A node's clients are left out while it is down, so the 5 s is met by the site's caches.
- **The third `tidewater` run broke the 5 s** 82 times, at the heal, and only `camp` waited that long. Its machine had 58 to 69% of its time stolen around then.
- **The checker passed the second `district` run,** so it excused the wait of 10.15 s. Under one in a thousand of one site's writes waited over 0.4 s. I did not trace the wait or the excuse. That side had a host 2.5 s after its start. Just before, its views changed their choice every 2 ms, for 0.3 s.

### `ocean`, on the final code

One run at `29ca2a87`, at 60,000 writes a second. **It failed,** where `0c8630b9` had passed its one run.

| | `0c8630b9` | `29ca2a87` |
|---|---|---|
| Longest wait at the split, the heal and the kill, s | 3.79, 4.40, 2.31 | **11.46, 14.77, 14.66** |
| Writes unsaved | 0.12% | 4.3% |
| Reads refused | 0.001% | 13% |
| Checked operations, millions | 39.8 | 41.0 |
| Broken | Nothing | `short-outage` 603,050 times, and `identical` 72 times |

- No saved write was lost, and no read was too old.
- In the split, the machine of the smaller side's host had 49% of its time stolen. The machine that built that side's parcel, `westb`, lost 26 to 54% in the merge. The main host's lost under 6%.
- Of the four sites whose generators I read, `north`, `west` and `westb` served almost no reads in the last 20 s. `north` began to merge its parcel 62 s after the heal, and caught up after 74 s, which was 30 s after the writes stopped.
- The checker dates `north`'s final state 94 s after they stopped. Its generator waits for all 1,000 nodes to answer unchanged, while the others are already reading theirs, so that may be too late. The report keeps ten of the 72 findings, and all ten are of lateness. I cannot say that the rest are.
- Stolen time is the likely cause, but **a regression is not ruled out**. That needs both builds in turn on the same machines. The run was not repeated.

So no rate of `ocean` is proved on the final code. The visit took 78 core-hours.
