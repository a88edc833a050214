# After a stall, whose writes go first

The replay that this describes has been [replaced](draining-a-backlog.md).

**Problem.** On `tidewater` every node followed the new host 0.62 s after a kill, yet the longest wait was 0.96 s; at the split of `base`, 0.87 and 1.34 s.
The rest was the backlog. All sites let go of 20,000 held writes at once, the near ones' filled the feed, and the far ones' oldest queued behind them.

## Options
In virtual time ([the bench](write-tail.md), three nodes a site, 3 to 5 seeds), longest wait in ms:

| | Commit | Split of `base` | Host killed | `backcountry`, standby killed |
|---|---|---|---|---|
| All at once | `af35d1c` | 1,030 to 1,060 | 660 to 740 | 1,940 to 2,020 |
| Replayed in order of arrival, at twice the speed | `b653bae` | 1,200 to 1,270 | 620 to 680 | 2,500 to 2,570 |
| The same, and a write passes if its connection has no other open | `aed4384` | 920 to 970 | 560 to 620 | about 1,900 (at speeds 1.5 and 2.5) |
| That, at three times the speed | | 930 to 1,000 | 590 to 690 | |

**Wrong guess:** that order of arrival is order of age. After a split the oldest writes are the retries of uncertain ones, and they arrive last.

**Also wrong:** that the third row would hold on real processes. It gave 1.41 s at that split. The simulator's load has a connection for each write. The drill's has 64 a node, runs
out of them in 0.85 s, and so pipelines a retry behind the youngest held write. Now a session with a new or uncertain write takes all its earlier ones along (`6a6a049`).

400 real processes, a 25 s cut of `tidewater`, alternately, two runs each:

| | Split of `base` | Split in halves | Host killed | A cache's memory, MiB | Cache reads, p99, ms |
|---|---|---|---|---|---|
| All at once | 1.06, 1.19 s | 0.91, 0.96 s | 1.09, 1.15 s | 55, 56 | 64, 78 |
| **Replay** | 1.18, 1.20 s | 0.94, 0.99 s | 0.82, 0.80 s | 37, 36 | 47, 53 |

So it gains a quarter at a crash, and nothing at a split, where it may cost a little. I kept it for the crash and the memory.

My first replay kept the arrival time of the write that it began with. A second stall put newer writes ahead of older ones, it began again and again, and one write waited 2.6 s. Its cursor now only rises.

## Smaller things on the same path
- A report that a moving tree had lost was repeated after 200 ms. It now goes again when its route changes.
- The view waited for the last of six links to a lost site, 100 ms after the first. The first now has the others checked.
- When a site's keeper became host, its caches held *all* writes until it had answered their last. Now only each session's own.

## Left alone
A split still takes 0.55 s to notice. 450 ms would outlast the scenarios' 200 ms swap too, and gain a tenth at every split. But a gap of 300 ms onto a tunnel would then split the mesh,
and leave thousands of writes uncertain where now there are none.

## The calm tail, on one machine
`tidewater`'s calm p99 was 99, 143 and 158 ms in three runs of one 12 s cut and one binary, as the virtual machine's speed drifted. Against that, nothing I tried showed: no rest for keepers (98.8 ms against 98.6), a rest of 1 ms (98.8),
or other ways of placing threads. In a quiet run caches used 8.3 cores, keepers 7.6 and the bench 5.4, with a flat profile in which wake-ups lead.
