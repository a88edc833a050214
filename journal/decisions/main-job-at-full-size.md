# The main job after cheaper leaves, keepers and merges

[The last section](#it-passes) has the present state.

**At first it still failed.** `tidewater` kept every promise in 0 of 3 runs of `fbf5563f`, alternately with `6aed5c2`, on a machine that did nothing else. Its longest waits were 13.1, 20.6 and 19.6 s, against 16.1, 15.5 and 15.7.

| Run | Cores: caches; keepers; bench | Split; heal; kill; last split; last heal, s | Never saved |
|---|---|---|---|
| Idle machine, 1 | 10.4; 9.9; 6.0 | 4.8; 12.9; 1.9; 5.2; 13.1 | 0.13% |
| 2 | 15.6; 9.9; 6.0 | Over 14 at every event | 59% |
| 3 | 13.1; 10.2; 6.3 | 3.9, and then over 15 at every event | 34% |
| The development machine, an earlier build, with no final comparison | 9.1; 8.3; 5.1 | 3.7; 2.8; 2.2; 4.9; 2.7 | 0.06% |
| The same machine, `f3b3c0b7` on 24 of its cores | 8.7; 8.0; 4.7 | 3.8; 5.3; 1.9; 5.2; 9.3 | 0.07% |

## The wrong guess

I took the development machine's runs for the hard case, since other work shared it. It was the easy one. Each role cost about a fifth more on the idle machine, and `6aed5c2` also did worse there than ever before.
Single runs had shown waits of 7 to 14 s, and one lasting collapse. I put each down to the change that was on trial, and measured on the idle machine too late to act.

## The goals, by the fourth row

| | Measured | Goal | Next bottleneck |
|---|---|---|---|
| Caches, cores | 9.1 | 7 | 4 are the kernel's. Then allocation on writes, and the log of increments with Go's monitor thread, at about 0.8 each |
| Keepers | 8.3 | 6 | Applying 1.6, links and sends 2.4, syncs 0.8 |
| Calm p99; p99.9, ms | 357; 655 | 116; 190 | A merge outlasts the 5 s after which time counts as calm. Between events the p99 is 150 to 200: a cache's beats, three syncs in a row, and waits for a core |
| A cache's read, p50; p99, ms | 16; 128 | 13; 35 | Reads wait 1 s at each split, and for cores during imports |
| Reads refused | 0.004% | 0.01% | |
| Memory of a keeper; a cache, MiB | 331; 48 | 300; 40 | Not traced |

## What to do next

1. **End the lasting collapse.** Refused writes come back ten times a second, and each is carried to a keeper. Caches then take 15 cores, and the machine has none to recover with. Refuse at the app's node, cheaply.
2. **Find what starts one.** In the one collapse whose logs I read, the host's and standby's disks counted as hung 3 s after a heal, and hosts then changed several times a second. All nodes share that disk.
   Another run had syncs of 200 to 400 ms for 3 s. Two changes of this work are suspects: most log frames are now synced into a hole, and checkpoints are twice as large. The idle machine's logs were not kept.
3. **A hang that all nodes share should move no duty,** as shared load on caches no longer does.
4. The split in which `base` leaves waits 4.1 to 5.5 s [even with no collapse](draining-a-backlog.md).

## After admission, credit and the disk's fix

The trigger of the collapse was [the caches' syncs](../bugs/starved-caches-hung-the-disk.md). All rows ran on the idle machine. "Stolen" is the time for which its virtual processors waited for real ones.

| Build | Stolen, s | Split; heal; kill; last split; last heal, s | Never saved | Every promise |
|---|---|---|---|---|
| `fcf1d8ce` | 114 | 3.8; 3.8; 2.6; **5.3; 14.7** | 0.73% | No |
| | 3 | 3.8; 2.2; 1.6; **5.07**; 2.9 | 0.06% | No, by one write |
| | 4 | 3.9; 2.7; 2.0; 4.4; 2.4 | 0.06% | Yes |
| `ec52f550`, in which retries keep their place and a starved keeper stays in the feed | 58 | 4.2; **7.6**; 2.5; 4.96; **7.2** | 0.06% | No |
| | 3 | 4.0; 4.0; 2.4; 4.2; 2.4 | 0.04% | Yes |
| | 4 | 3.8; 2.3; 2.1; 4.8; 2.5 | 0.04% | Yes |

No run collapsed for long. But the drill takes 27 of the 32 cores, so losing one part in a hundred or two to another tenant went with a broken promise each time. In the first row, keepers left the feed 24 times with no thin link; in the fourth, once.

What did not help:

| Attempt | Result |
|---|---|
| Profile-guided optimisation, on a 70 s cut of the drill, alternately | No clear gain. Five of the six runs had 211 to 645 s stolen, and waited 12 to 15 s with either build |
| A cache's longer beat for keepers that no node waits for. Half of the sites had it, in one run on 18 cores | Those keepers took 12.2% of a core, against 13.0%. That is a tenth of a core in all |
| The same cut on 16 cores, with tests running on the others | It collapsed, and 35% of its writes were never saved. The host got a quarter of a core, and its threads waited for one all the time. Over a million answers were `UNCERTAIN`, so admission does not yet protect a mesh whose every node is starved |

## It passes

`708cc4f5` kept every promise in three runs of three, alternately with `6aed5c2`. The [figures](../../docs/figures.md) have them. Those runs had 20, 9 and 6 s stolen, and no keeper left the feed.
The split in which `base` leaves is still the longest wait, at 4.6 to 4.9 s, which is no better than at `ec52f550`. So the third pass may owe as much to a quiet machine as to the code.
Caches took 3% less time than there, which I put down to [huge pages](cold-passes.md). Keepers took 2% more.

| | Measured | Goal | Next bottleneck |
|---|---|---|---|
| Caches; keepers, cores | 10.4 to 10.5; 10.3 to 10.4 | 7; 6 | Flat profiles, and [cold passes](cold-passes.md) |
| Calm p99; p99.9, ms | 434 to 525; 655 to 751 | 116; 190 | Merges run on into the time that counts as calm |
| A cache's read, p50; p99, ms | 17 to 19; 202 to 214 | 13; 35 | The beat, and waits at splits |
| Memory of a keeper; a cache, MiB | 349; 58 | 300; 40 | Not traced. Each run with a 37th keeper had about 350, and each without had about 285 |
| Wait at a split; a merge; the host's kill, s | 4.9; 3.0; 2.1 | 3; 1; 1 | [The drain](credit.md), and the host's share of a core |
| The largest merge is readable after, s | 20 to 23 | 8 | Imports give way on a full machine |

It was not run on 24 cores, or at a higher load. `storm` and `storm-conflicts` were not run on this build.

The field drills passed 24 runs of 27 on it. `thin-host` waited 5.27 s once. `site-restart` waited 5.25, 6.01 and 4.88 s, on 16 cores beside another drill; both failures came at the kill of its three keepers.
At `2f5dc860`, alone on the idle machine, it had passed three runs at 4.1 to 4.2 s. I do not know whether the code or the machine made that difference.

## The release's runs

`1b760035` passed only one run of three, since [one cache refused reads through a merge](../bugs/one-cache-refuses-through-a-merge.md). `29ca2a87` passed three of three, alternately with `6aed5c2`, with 15, 18 and 8 s stolen.
The manual now has these runs. Those of `708cc4f5` had waited 4.87, 4.62 and 4.58 s.

| | Measured | Goal | Next bottleneck |
|---|---|---|---|
| Caches; keepers, cores | 10.2 to 10.5; 10.2 to 10.3 | 7; 6 | Cold passes. [Huge pages](last-cuts.md) would give about 0.4 cores |
| On 24 cores | `630a5a75` waited 11.9 s. Not run again | Every promise | The drill needs 27, of which the network and the load take 6.3 |
| The highest multiple of the load | 1. No more was tried | 2 | The same |
| Calm p99; p99.9, ms | 350 to 407; 497 to 565 | 116; 190 | Merges run on into the time that counts as calm |
| A cache's read, p50; p99, ms | 17; 153 to 169 | 13; 35 | The beat, and waits at splits |
| Reads refused | 0.005 to 0.007% | 0.01% | Met |
| Memory of a keeper; a cache, MiB | 287 to 350; 55 to 79 | 300; 40 | The [peaks](last-cuts.md#memory). Both runs with a 37th keeper had about 350 |
| The worst keeper's writes to disk, MiB | 673 to 742, against 985 to 1,298 | About half | The feed's bytes were not counted in these runs. Probably checkpoints and parcels |
| Wait at a split; a merge; the host's kill, s | 4.6; 2.7; 2.1 | 3; 1; 1 | [The drain](credit.md), and the host's share of a core |
| At the host's return; a swap, s | 0.5; 0.8 to 1.3 | 1 | Met, but for one swap |
| `UNCERTAIN` at a merge | 0 | 0 | Met |
| The largest merge is readable after, s | 19.6 to 20.5 | 8 | Imports give way on a full machine, up to their deadline. So the smaller merge takes 16 s, against 13 to 15 on `6aed5c2` |
| Saved writes, beside [Valkey](peers.md) | 1.0 to 1.1 times | 2 | The beat, and the host's one loop |
