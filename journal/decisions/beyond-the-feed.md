# A site beyond the feed serves through the keeper above it

**Problem.** Only the feed carried answers. So a site whose only link was thinner than the island's writes saved nothing and refused reads, which is worse than being cut off.
Three field drills showed it, each with 50 nodes, 3,000 writes/s and a feed of 2.2 Mbit/s: a dead end at 1.5 Mbit/s, the best node rejoining behind such a link, and 1 Mbit/s with a way round.

**The limit.** That site's own 720 writes and 2,160 reads a second take about 70 KB/s each way, of the link's 180. After an outage its writes drain at about 1,250 a second, so each second lost costs 1.4 s more. Nearly all the work was in losing less at the change.

## Options

| Option | Result |
|---|---|
| Give the link up | Not built: it makes two hosts in a connected island |
| Slow all writers to the link | Not built: one radio would stop every site |
| Pass commands across, as a cache does | [Taken out once](host-behind-a-thin-link.md), since a cut then left the site showing what none of its copies had |
| The same, and every keeper behind the link remembers what the site has saved, and gives its island what it has shown | Kept |

It replaced the sender's guess that a neighbour was behind, from three periods of a growing queue, and its two rules for starting the feed again.

## Figures

Real processes on 4 cores of a busy machine, which the drill called the limit in nearly every run. The old build ran once.

| Drill | Before: longest wait, unsaved writes, refused reads | After, three runs: longest wait | Unsaved | Refused reads |
|---|---|---|---|---|
| Dead end | 12.6 s, 15,284, 11.7% | 1.9, 3.0, 4.0 s | 0, 0, 22 | 0, 0.01, 7.2% |
| Best node rejoins | 12.5 s, 25,221, 14.4% | 2.9, 2.6, 3.1 s; its split took 3.3 to 3.5 | 74, 75, 86, with the split's | 0.03, 0.06, 0.2% |
| Way round | Kept every promise | 1.8, 3.2, 2.6 s | 0, 1, 0 | under 0.01% |

All nine kept every promise. So did nine more after the last changes to when a keeper leaves the feed: 2.3, 1.6 and 2.3 s; 2.7, 4.8 and 3.1 s; and 2.9, 3.0 and 4.5 s.

Other shapes, each on the build of its moment:

| Shape | Longest wait |
|---|---|
| 1.3 Mbit/s, mended, then 1.8, with each end of the link killed in turn | 3.3 s |
| 1.6 Mbit/s and a round trip of 300 ms | 3.9 s |
| 1.9 Mbit/s in the middle of the chain, with 28 of 50 nodes behind it | **5.02 and 5.2 s**, for one and two writes |
| 20 nodes, 500 writes/s, 0.35 Mbit/s and 60 ms | **6.9 and 9.3 s**. Simulated, 1.9 to 3.6 s |

## What each change gained

The first version passed the dead end (2.8 s, 100 uncertain), and failed the rejoin (14.4 s, 6,812 uncertain, and no agreement in 30 s).
The figures behind its own parts (compression, the ration of reads, remembered writes) were lost with a restart of the machine, and were not measured again.

The rest was found in traces of every link across the radio, twice a second, mostly in a short form of the rejoin. Runs differ far more than most steps, since the order in which links come up is chance. So these are all the runs, and the steps add up.

| Step | What the trace showed | Longest wait at the rejoin, s |
|---|---|---|
| Claim the answers of writes under way; no trial on a path that a site needs | Dead end: 1.5 s and none uncertain | 13.8, 3.9, 5.7, 3.8, 4.5, 5.4 |
| Drop queued batches at a pause, and chunks at a cancel; send nothing too late for its answer | 200 KB of stale feed took a quarter of the link for 4 s, and a cancelled parcel half of it for 2 s | 11.2, 3.5, 4.2, 7.1, 3.8, 4.2, 3.6, 3.7 |
| All links of a thin radio weigh the same | A former link that was found thin drew the tree back. Each move sent everything twice | 10.4, 3.4, 2.9, 2.8 |
| A new link starts at the feed's rate, not a past burst's | It began at 2.3 MB/s, lost over 100 KB, and sent only resends for a second | 3.9, 4.1, 3.5, 8.1 |
| A queue on the way back is none on the way out; pauses are numbered | The link kept to 86 KB/s, for a queue that it had only guessed. A late offer ended a pause | 3.8, 4.4, 3.9 |
| Retries go first; single reads get twice the ration; no batch goes back up | The queue refused its oldest writes, which then waited in it again | 3.1, 4.4, 3.1, 3.1, 3.0, 5.6 |
| The sender says that its path is full (below) | | 4.5, 2.6, 3.8 |
| So the lag can be 0.1 s and a round trip, from 0.33 s and two; pipelined reads wait behind writes | The change came at 1.7 s, after 130 KB of plain requests | 3.0, 4.0, 5.3, 2.9, 3.1, 2.9 |
| A new epoch begins off the feed if the path is known to be full | The site heard of the epoch late, and then sent its whole backlog at once | 2.8, 4.6, 4.4, 4.5, 2.2, 3.0, 4.0, 2.8, 4.9 |
| A write says which records its carried states cover | The host asked the site for them all the same, and writes waited there for up to 0.9 s | 2.3, 2.6, 4.2, 2.9, 2.4 |

## The wrong guess: "a starved node gets proofs and batches equally late"

The first version left the feed whenever proofs outran their batches. But a starved *sender* holds its feed back too, and proofs pass it.
It fired in 24 of 24 simulated runs with no thin link, 16 nodes on one slow core. At 400 real nodes it fired 24 times in a run whose last heal waited 14.7 s.

| Rule | Simulated | 50 processes on 2 cores, with a split, a heal and a kill |
|---|---|---|
| Proofs outrun batches | 24 of 24 | not run |
| And a sender has found its path full, at under 1.2 times the feed | 0 of 24 | 12 and 16 times |
| And that was by loss or a flat rate, not by delay, on a link between sites | see `TestTooFewProcessorsLeaveEveryKeeperOnTheFeed` | None through the split and heal. It fired once the mesh saved nothing at all, and the older [judge of thin paths](../bugs/thin-path-never-left.md) had named three links |

On 3 cores, with the load 119 ms late at p99, the last rule never fired.

A fade that loses packets in bursts also took keepers off the feed, just before the tree went round it, and a write waited 3.5 s. So loss counts only with a queue. And a node that stays on the feed, since most of the island is behind it, keeps its children there too.

## What the storms found

`TestEveryKindOfAnswerIsRightInAStormOfThinLinks` narrows links again and again among splits, kills and pauses, under transfers, stock, collections, scans and watches. It judges answers, and waits only after the storm.
Of 760 seeds, on four successive builds, none gave a stale read, a session that went back, or a lost write. It found three faults:

- A keeper that had begun to give its island what it had shown, and then caught up, refused scans and watches until its restart.
- A watcher could lack what a read had shown for over 2 s without being told, if its node changed keeper twice in a second.
- Reads that waited for what their node had shown were tried again in every pass, which kept the loop spinning.

On real processes, a published message waited behind the whole catch-up. Up to 8 KiB of messages now pass a parcel.

## Left open

- A link with little room over the site's own needs. At 0.35 Mbit/s and 60 ms, repairs took a quarter of it, since its own queue made the path look long.
- A tree that moves a second into the merge, to the best link of the same radio, costs up to 2 s. Trees have no memory, so holding the first link would change every heal. Not tried.
- The stricter rule has a cost. After one value of 64 kB at 128 kbit/s, the far copy is stale for 7 to 16 s in 5 of 80 simulated runs, where it was none. The value seems to cross twice when the tree moves.
- A rejoin where the site's own writes take 70% of its link waited 6.1 s in one of eight simulated runs. A young parcel now moves to the tree's link, where it gives way. Six runs then passed, which proves little.
- With most nodes behind the link, the host did not always move to them.
- An audit with 1.5 Mbit/s and then 0.25 in a row, and far more reads than fit, saved almost nothing at the far site for 24 s after a pause and an empty restart. Most answers were `UNCERTAIN`. That was on the first version, and has not run since.
