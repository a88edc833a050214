# A node loses its duties only if its neighbours do better

**Problem.** Each part judged itself by a fixed limit. A sync of over 1 s meant a failed disk, with no hold-down, so syncs of 1.1 s gave 37 changes of host in 30 s.
When [the disk that 400 nodes share stalled](../bugs/starved-caches-hung-the-disk.md), every leader failed in turn, and each leaf with a stalled write joined the core. A standby with syncs of 0.4 s kept its duty for good.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A longer limit, and a hold-down | A hung disk must lose its duty within 5 s, and shared stalls lasted up to 17 s |
| Each node's lateness in its advert, compared in the election | While the leaders' disks hang the others have nothing to write, so they look well. Shared load would also flood adverts |
| A late node asks its neighbours, which write before they answer | Chosen. A well mesh sends nothing, and an advert changes only with a verdict |

- A missing answer counts as lateness, so only proof of a better neighbour moves a duty. Half of a group must do better: on a shared disk one lucky sync is likely.
- A site's keepers and other sites' are two groups. In one, a site whose disks all hang would outvote its one far neighbour, and keep the host.
- A slow node yields only within its site, for the reason in [the starved host](../bugs/starved-host.md).
- A shared stall also extends the time that a node has to catch up in a new epoch, and a standby no longer seals after 3 s of waiting for its own disk.

## Results

In the simulator (`test/sim/health_test.go`), on two seeds each.

| Fault | Before | After |
|---|---|---|
| All 13 disks hang for 1.5 s | 3 to 4 new epoch numbers; claims in a view change 27 to 29 times | None; none |
| The same for 9 s | 4; 40 to 45 | None; none |
| All take 1.1 s a sync, for 10 s | Claims change 114 to 118 times | None |
| One leader's syncs take 1.1 s, for 30 s | A new epoch about every second | No new epoch after the first 5 s |
| Syncs or stalls of 0.4 s on the host, the standby or a relay | Writes take up to 0.86 s throughout | Under 0.3 s after the first 5 s |

On nine real processes, a standby with syncs of 400 ms was replaced after about 3 s, and syncs of 1.5 s on all nine moved nothing. `hubs-die` kept every promise in three runs of three, with outages of 1.65 to 1.98 s. I did not run it on the earlier build.

## What went wrong

- **Starved caches were judged too.** At a site's restart on a full machine, they found themselves slower than their keepers 31 times, and earned hold-downs. A node with no copy is now judged by its disk alone.
- **A slow keeper's own apps still waited for its disk,** for over 1.5 s with syncs of 1.1 s. They now go through another keeper of the site.
- **A failed disk had a second job.** It made an island [remind a crashed node of its epoch](../bugs/crash-forgot-a-debt.md). A model's reading found that shared stalls and leaves had lost that guard; no script showed an old read.
  Adverts now have `Unsaved` for it. So a stall during an election still costs each node two adverts, though no tree or role changes.

## Left

- A late node with an idle neighbour makes it write its meta file, up to about seven times a second. Once it is stuck, that is once in 4 s or more.
- A node whose fault shows only under its duty gets that back after each hold-down, and loses it again.
- A disk under 0.3 s a sync keeps its duty. The status names it from 0.1 s.
- If processors are so short that all copies fall 2 s behind, all say that they lag, and they lapse after 3.5 s. Those limits follow from the reads' promise.
- The freeze detectors of the barrier, the election's epochs, retries and the app port stay. Each guards an answer, so none may depend on what neighbours say.
