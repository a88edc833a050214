# What sets the tail of a write, and how the trade-offs were measured

## The bench
All runs are in virtual time, with no cost for processors, so packets and bytes are given beside each wait.

```sh
go test ./internal/sim -run PeakFigures -v -peak -scenario FILE -site-nodes 4 -seed N [-sync 20ms]
```

| Name | File | Floor at p99 |
|---|---|---|
| Tidewater | `tidewater.yaml`, 10 s, no events | 77 ms |
| Backcountry | `backcountry.yaml`, 60 s, no events | 625 ms |
| Tidewater's events | 18 s: `base` is split off at 3 s and healed at 8 s, and the host is killed at 15 s | |
| Backcountry's events | The whole file, with `town-2` and `town-3` as the truck | |

A figure is the median of seeds 1 to 3, and Mbit/s is the greatest, on the busiest calm link. Waits leave out the first 2 s
unless they say otherwise. Between seeds, tidewater's p99 moves by about 3 ms and its p99.9 by 6. Each side was measured as
a patch on one commit, and its own commit has a slightly later parent. With four nodes a site there are few caches, and no
reads: a real drill has many more packets.

## The problem
Cuts of tidewater had a calm p99.9 of 170 to 235 ms, against a goal of 192.

**Wrong guesses:** LAN hops, which get no repair packets, or bursts that outlast the repairs. Timing each message on each
link showed that a LAN hop takes 3 ms at p50 and 10 at p99, and that a radio's p99 is 9 to 16 ms over its p50. Together
that makes 88 ms at p99 and 101 at p99.9, or 1.14 and 1.31 times the floor.

Timing each second found the rest. The first had a p99 of 214 ms, and no other was over 92. A link between sites starts
at 1.6 times the feed of the last 4 s, or at 4 Mbit/s, so a load that starts all at once outruns it.

## Options
Waits here include the first 2 s. None of these changes the number of packets.

| | Tidewater p99 / p99.9, ms |
|---|---|
| As it was | 151 / 225 |
| The rate may reach 3 times the delivery rate, not 1.5 | 101 / 167 |
| The feed's rate is also taken over the last 100 ms | 95 / 155 |
| Every link starts at 32 Mbit/s, which overflows thin ones | 89 / 103 |
| A link with no queue sends its window in one round trip | 89 / 103 |

The last was chosen. The window already allows for 40 ms of queue, so a short path with none can go at about three
times its rate. A thin path has no more in flight than before, and a satellite gains only a tenth.

It held where it was not tuned. Tidewater's events gave 88 / 102 against 183 / 238. A host crash, a return and a swap, with
six nodes a site, seeds 11 to 13 and the [compressed feed](batches.md), gave 105 / 120 against 118 / 181. The waits and
outages of backcountry's events stayed within the spread of their seeds.
