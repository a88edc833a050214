# Figures of 0.2.0, 0.1.0 and earlier builds

These stood in `docs/figures.md` until 0.3.0, which has the method. Unless a section says otherwise, one AMD EPYC virtual machine with 32 cores ran everything.
The first section is for 0.2.0. The others were measured on 0.1.0 or before, with a checker that excused more stale reads.

## 0.2.0, beside 0.1.0

`district` has 60 nodes and 10,000 writes a second. These are medians of three runs of each, alternately, on an idle machine. All passed.
They came before the last fixes to freshness, one of which may shorten the restart.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| Calm p99; p99.9 | 94; 120 ms | 95; 128 ms |
| Longest wait at the split | 0.81 s | 1.08 s |
| At the host's kill | 0.59 s | 0.60 s |
| At the host's restart | 0.20 s | 0.86 s |
| Read p99.9 | 40 ms | 765 ms |

A split costs more for two reasons. A node [searches](../../docs/internals/views.md#searching) for another path before it leads. And the side that loses its host holds reads for about 0.9 s, until the split is real.

One run of `tidewater`, on a machine that kept up, held every promise in 69.5 million operations.

| | |
|---|---|
| Calm p99; p99.9, with a floor of 77 ms | 141; 168 ms |
| Longest wait at a split; a merge; the host's kill | 3.0; 0.75; 1.3 s |
| A merge is readable everywhere after | 4.6 to 5.8 s |
| Reads refused | 0.003% |

**On a machine that falls behind, it breaks the 5 s promise.** Cut to its first split and merge, it ran three times on a slower one. The longest waits were 14.8, 5.0 and 8.1 s, and no answer was wrong.

Two drills of a mesh that stays connected ran three times each, on 8 cores. All six held every promise, and none changed its host.

| Fault | Longest wait |
|---|---|
| A site that relays for another loses its three keepers | 1.8, 1.7 and 3.1 s |
| A radio is swapped for a satellite with a round trip of 640 ms | 3.9, 4.3 and 3.2 s |

## Full size: `tidewater`

400 nodes, 2 million keys, 30,000 writes and 300,000 reads a second, and 2% loss. Three runs in a row at `dca22f6`, the last beside some other work.
Every promise held in each, in 69.5 million operations. The machine's speed varies by half, and [when it is slow](#on-a-slow-day) the waits are far longer.

| | Runs 1, 2 and 3 | Goal |
|---|---|---|
| Calm p50 | 51, 50, 54 ms | |
| Calm p99, against a floor of 77 ms | 125, 123, 185 ms | 116 ms: **missed** |
| Calm p99.9 | 149, 174, 430 ms | 193 ms: **missed** once |
| Longest wait when the host is killed | 0.87, 0.96, 0.99 s | 1 s |
| When the mesh splits in halves | 0.95, 0.91, 0.91 s | 1 s |
| When the host's site is cut off | 1.21, 1.11, 1.30 s | 1 s: **missed** |
| When the old host takes over again | 0.35, 0.25, 0.33 s | 0.5 s |
| At a swap with a gap of 200 ms | 0.55, 0.56, 0.54 s | 0.5 s: **missed** |
| At the worst of three merges | 0.83, 0.65, 1.11 s | 0.5 s: **missed** |
| `UNCERTAIN` answers at the kill, the handover and the swap | 0 | 0 |
| At the merges | 0, 0, 12 | 0: **missed** once |
| At a split, at most | 5,345, 5,254, 5,807 | |
| The worst merge is readable everywhere after | 5.5, 5.7, 7.2 s | 5 s: **missed** |
| Needless host changes | 0 | 0 |
| Reads that reach a host, busiest second | 222, 283, 295 | 3,000 |
| Reads refused | 0.003% | 0.01% |
| Read p99 on a keeper | 5.5, 5.4, 8.8 ms | 1 ms: **missed** |
| On a cache | 22, 19, 64 ms | 12 ms: **missed** |
| Memory of a keeper, and of a cache | at most 246 and 49 MiB | 400 and 64 MiB |
| Busiest link between sites, in calm | 25.4, 27.1, 43.6 Mbit/s | 25 Mbit/s: **missed** |

The 400 processes share the machine, which adds to every wait: with processors that cost nothing, the calm p99 is [much nearer the floor](../../docs/internals/links.md#figures).
A split takes 0.55 s to notice, so that a swap does not count as one. The third run's merge outlasted the 5 s after which the time counts as calm.

### On a slow day

Two runs at `f22b4fe` on the same machine, when the drill took 7,200 processor seconds and not 5,600. Both report that the machine was the limit. **The second broke the 5 s promise**, in a merge.
Neither lost a write or gave a wrong answer.

| | Runs 1 and 2 |
|---|---|
| Calm p50; p99; p99.9 | 111, 116 ms; 1,033, 1,061 ms; 1,368, 2,316 ms |
| Longest wait at the host's kill; at the worst split; at the worst merge | 1.72, 2.36 s; 2.30, 1.81 s; 3.71, 8.43 s |
| The worst merge is readable everywhere after | 12.0, 11.9 s |
| Read p99 on a keeper; on a cache | 26, 29 ms; 148, 140 ms |
| Memory of a keeper; of a cache | 250, 244 MiB; 68, 47 MiB |

### Other runs on that mesh

| Scenario | At | Result |
|---|---|---|
| `storm`: 306,000 changed keys a side | `9ac07e5`, `a2a63f5`, `dca22f6`, one run each | All passed. Readable everywhere 4.3, 4.4 and 4.7 s after the heal (goal 10 s). Longest wait at the heal 0.45, 0.43 and 0.57 s. |
| `storm-conflicts`: 204,000 keys in conflict | `9ac07e5`; `dca22f6` beside other work | Both passed. Readable everywhere after 5.3 and 7.0 s (goal 15 s), with every loser in the history. Longest wait at the heal 0.60 and 1.70 s. |
| Both storms on a slow machine, which was the limit | `2bedce8`, three runs each | `storm` passed twice, and `storm-conflicts` **never**: the longest wait at the heal was 1.2 to 9.4 s, and 10.6 to 12.6 s. Readable everywhere after 10.9 to 14.5 s. |
| `storm-conflicts` on the usual machine's slow day | `3e51b66` and `f22b4fe`, one run each | The first failed, with 6.1 s at the heal and readable after 14.3 s. The second passed, with 2.8 s and 7.8 s. |
| `lossy`: 5 minutes at 10% loss | `a2a63f5`, three runs beside `calm` | All passed, with no host change. Calm p99 169, 100 and 101 ms. |
| `calm`: 30 minutes at 2% loss | Three runs; **none passed** | At `9ac07e5` and just after `acfa311` the host never changed, but writes waited up to 7.2 and 6.2 s behind a late load generator, which now has more workers. At `b87f9ff` the host did not change for 21 minutes. Three more meshes of 400 nodes then started on the machine, and it saved nothing for the 5 minutes until two had ended. |
| `tidewater` cut to 45 s, with two keepers wiped | `a2a63f5`, one run | Passed. Each was a keeper again after 6.4 and 6.8 s. |

## `district`, beside the baseline

60 nodes and 10,000 writes a second, with a floor of 94 ms. Three runs of each commit, alternately; medians, with ranges. All passed. In the baseline every node is a keeper.

| | Baseline, `1cb0751` | `2bedce8` |
|---|---|---|
| Calm p99, ms | 114 (110 to 627) | 94 (93 to 95) |
| Calm p99.9, ms | 155 (153 to 778) | 124 (123 to 127) |
| Longest wait at the split, s | 0.82 (0.81 to 0.85) | 0.78 (0.77 to 0.78) |
| At the host's kill | 0.93 (0.89 to 1.34) | 0.60 (0.59 to 0.62) |
| At its freeze | 1.08 (1.04 to 1.10) | 0.77 (0.75 to 0.85) |
| At the merge | 0.39 (0.37 to 1.47) | 0.34 (0.33 to 0.35) |
| The merge is readable everywhere after, s | 3.6 (3.2 to 19.6) | 1.5 (1.4 to 2.4) |
| Read p50, ms | 0.5 | 5.7, since most nodes are caches |
| Read p99 on a keeper, ms | | 2.3 (2.1 to 2.3) |
| Processor time of the whole drill, s | 2,363 | 1,259 |

The baseline's slowest run was short of processor time.

Again before the last fixes of 0.4.0, alternately. All six passed. Each commit ran its own drill and checker.

| | Baseline, `1cb0751` | `4564cd3a` |
|---|---|---|
| Calm p99, ms | 123; 115; 124 | 103; 104; 108 |
| Calm p99.9, ms | 176; 151; 162 | **189; 181; 215** |
| Longest wait at the split, s | 0.83; 0.83; 0.87 | **3.00; 3.00; 2.95**, of which 2.5 are deliberate since 0.3.0 |
| At the host's kill | 0.90; 0.96; 0.92 | 0.57; 0.68; 0.63 |
| At its freeze | 1.06; 1.04; 1.13 | 0.85; 0.81; 0.78 |
| The merge is readable everywhere after, s | 3.82; 3.78; 3.79 | 1.43; 1.94; not kept |
| Processor time of the whole drill, s | 2,491; 2,501; 2,500 | 1,312; 1,430; not kept |

## Small meshes and thin links

Three runs of each at `f22b4fe`, each alone on a machine of 8 cores. All passed, as did `atoll drill --random` 1 to 30, whose longest wait was 4.2 s.

| | Floor | Calm p99 | Calm p99.9 | Longest wait |
|---|---|---|---|---|
| `demo` | 59 ms | 79 to 81 ms | 82 to 95 ms | 0.65, 0.59, 0.64 s |
| `backcountry` | 625 ms | 695 to 707 ms | 743 to 766 ms | 2.35, 2.27, 2.30 s |
| `backcountry --role keeper` | 625 ms | 729 to 748 ms | 794 to 825 ms | 2.38, 2.40, 2.32 s |

## Keepers and caches

One run of `district` with each role at `9ee4eef`, on 8 cores. The machine was the limit in the second, so its waits are too high.

| | `auto` | `keeper` |
|---|---|---|
| Bytes on the LANs | 3,080 MiB | 4,807 MiB |
| Packets on the LANs | 5.9 million | 6.5 million |
| Written to disk | 3,833 MiB | 10,501 MiB |
| Memory of a node | 98 MiB on a keeper, 42 on a cache | 97 MiB |
| Read p50; p99 | 5.5; 13 ms | 0.7; 37 ms |

## Real machines

`tidewater` on twelve machines of 8 cores, a site each, with a 1500-byte MTU and real partitions and power loss. Between machines there was 2% loss and a round trip of 24 ms, and inside a site neither.
Three runs at `7a30580` and three at `f22b4fe`. **All six broke the 5 s promise** when a whole site started again. None lost a write or gave a wrong answer. In four, some connections to that site were silent for 4 s.

| | Five runs | The sixth, on the busiest machine |
|---|---|---|
| Calm p50, against a floor of about 50 ms at p99 | 33 to 45 ms | 72 ms |
| Calm p99, which takes in the end of the restart | 94, 97, 120, 1,487 and 2,132 ms | 12.5 s |
| Longest wait at a split in halves; at its heal | 0.86 to 1.43 s; 0.66 to 1.01 s | 1.91 s; 14.8 s |
| That merge is readable everywhere after | 4.7 to 6.0 s | 35 s |
| The site of host and standby loses power | 0.92 to 1.31 s | 3.55 s |
| Its 46 nodes start together | **5.9 to 13.3 s** | 14.9 s |
| The standby is killed | 0.56 to 0.73 s | 12.6 s |
| That site is cut off; it returns | 0.90 to 1.10 s; 0.60 to 0.81 s | 16.0 s; 14.8 s |

At that start the machine is over 90% busy. Its 43 caches serve through keepers of other sites, while its own take 4 to 11 s to open their data.
In two runs the host answered 104,000 and 153,000 reads for other nodes in its busiest second; in the others, at most 187. The one run that has passed, at `dca22f6`, waited 4.46 s there.

Real machines differ from the emulator in three ways. The network is flat, so merges are quicker than over the scenario's tree. A machine drops packets when all its nodes
start at once. And keepers take longer to open their data after a power loss.

## Headroom: `ocean`

1,000 nodes on thirty machines of 8 cores, a site each, all 24 ms apart with 2% loss. The first host and its standby share a further machine. There are ten reads for each write.
Each column is one run, and the machines' speed differed between runs, except in the middle two. No run lost a write or gave a wrong answer. **The goal of 100,000 writes a second is missed.**

| Writes a second; keys | 30,000; 2 million | 60,000; 2 million | The same, with the host feeding every site (`4b38190`) | 100,000; 10 million |
|---|---|---|---|---|
| The 5 s promise | Held, like all the others | **Broken** | **Broken** | **Broken** |
| Calm p50 | 53 ms; p99 80 ms | 58 ms | 1,488 ms | 94 ms |
| The host's machine sends, in calm | 150 Mbit/s | 265 Mbit/s | 750 Mbit/s | 405 Mbit/s |
| Longest wait at a split | 1.22 s | 2.55 s | 5.16 s | 1.97 s |
| At its heal | 0.82 s | 12.7 s | 15.0 s | 14.8 s |
| At the host's kill | 1.37 s | 12.5 s | 14.8 s | 14.5 s |
| The merge is readable everywhere after | 3.9 s | 36.6 s | 18.3 s | 43.1 s |
| Writes not saved | 0.1% | 2.4% | 24% | 6.2% |
| Reads refused | 14 | 3.3% | 0.8% | 7.3% |

The first column is at `8bc57f0`. The second and fourth are `4b38190` with the changes of `c3f375e` and `8bc57f0`.

With a [bounded fan-out](../../docs/internals/views.md#trees), the host saves 100,000 writes a second in calm. Its loop is then 93% busy: 45% ordering and applying, and 34% on its links. Three things break:

- **The keeper that serves a site's caches, in a merge.** Their reads take most of a core in calm. On a machine that is 80 to 90% busy it falls out of the feed,
  and its site waits for parcels. At 60,000 writes a second, two sites of thirty stayed behind for 15 s or more. In these runs that keeper also relayed for other sites, which it no longer does.
- **Failover waits for the slowest hub.** On a flat network a host has links to 87 hubs of other sites, and stays in the view until the last drops it. One starved gateway took 3.1 s, where all the others took at most 1.5 s.
- **A host on a crowded machine.** Beside its site's 39 other nodes and their clients, it just kept up with 100,000 in calm, and saved under a fifth after the kill. That run was not checked.

An earlier run of the whole scenario, at `9ac07e5` on faster machines and with the host feeding every site, held through the split and the heal (1.52 and 1.32 s), and broke at the kill (14.6 s).
At half the rate its longest wait was 2.91 s. Both failed the check that nodes agree within 30 s, most likely because the drill's own polls were lost. A keeper takes 0.8 to 1.25 GB of memory with 10 million keys.

## Age

One simulated run at `9ee4eef` (see [testing](../../docs/internals/testing.md)): 11 nodes, 5,000 splits and merges, 500 host restarts, 13,657 epochs.

| | |
|---|---|
| Origins | 7 after 500 splits and 47 at the end: about one more for every 110 splits |
| A token | 554 bytes at the end |
| A key that every island has written | 695 bytes at the end |
| History, at `05e96e9` | 46 bytes of disk and 0.4 of memory for each loser, and 8 of memory for each key that has any |

## Field drills, midway through the fixes for 0.3.0

Four drills of faults in the field ran alternately with 0.2.0, each on 8 cores. These too came before the last fixes.

| Fault | 0.2.0 | This release |
|---|---|---|
| A relaying site loses its keepers | Passed 3 of 3, waiting 1.5 to 3.0 s | Passed 3 of 3, waiting 1.5 to 2.0 s |
| A radio fades | Passed 3 of 3, 0.5 to 1.0 s | Passed 3 of 3, 0.7 to 1.5 s |
| A radio is swapped for a satellite | Passed 3 of 3, 3.3 to 4.5 s | Passed 2 of 3, 2.9 to 5.9 s |
| The host is behind a thin link | Wrong answers in 2 of 3; 238,000 to 249,000 attempts over 5 s | No wrong answer; 239,000 to 317,000 over 5 s |

**A gap of 1.4 s before a satellite is at the edge of the 5 s promise.** On 8 cores of a busy machine, this release passed 3 of 5 runs. In the others, one or two of 45,000 writes waited 5.1 s from the end of the gap. 0.2.0, in which that site elects a second host, passed 2 of 3 on an idle one.

## Moved from the manual when it was rewritten

Each was measured on the release that it names.

### Faults in the field, on 0.3.0

Each ran once on 0.3.0, and had not run on 0.4.0. They ran on 8 cores of a busy machine. None lost a write or gave a wrong answer. The figures of 0.2.0 are from earlier runs on idle machines.

| Fault | Longest wait | Writes never saved | 0.2.0 |
|---|---|---|---|
| A radio fades | 2.3 s | 0 | 0.5 to 1.0 s |
| A relaying site loses its keepers | 2.0 s | 0.04% | 1.5 to 3.0 s |
| A radio is swapped for a satellite | 2.7 s | 0 | 3.3 to 4.5 s |
| The same after a gap of 1.4 s | 5.0 s | 0.1% | 4.0 s, with a second host |
| A radio drops large packets | 0.3 s | 0 | 12.5 s |
| A radio gets too thin, and there is a way round | 1.5 s | 0 | 12.5 s |
| A site's only link gets too thin | **12.6 s** | 9% | 12.5 s |
| The best node rejoins behind a thin link | **12.6 s** | 15% | 15 s, with wrong answers |

The last two break the 5 s promise. The gap before a satellite is at its edge: 2 of 5 earlier runs waited 5.1 s.

### The Go client

One run before 0.1.0 of `go test ./client -run '^$' -bench Client -benchtime 500ms -keys 2000000`: seven nodes on loopback, with 2 million keys
of 24 + 64 bytes, on an idle 32-core AMD EPYC. Each call is timed for only half a second, so single figures can be off by a factor of two.
Figures in brackets are go-redis's, which carries no token and no ID. `Add` is an `INCR` under `ATOLL.ONCE`.

| | On a keeper | On a cache |
|---|---|---|
| `SetMany`, keys/s | 420,000 | 281,000 |
| `GetMany`, keys/s | 786,000 | 258,000 |
| `Get`, one caller, µs | 63 (68) | 190 (184) |
| `Set`, one caller, ms | 0.8 (0.8) | 1.1 (0.9) |
| `MSet` of 10 keys, one caller, ms | 1.0 | 1.0 |
| `Add`, one caller, ms | 2.0 (0.9) | 1.0 (0.8) |
| `Get`, 32 callers, calls/s | 129,000 (127,000) | 70,000 (74,000) |
| `Set`, 32 callers, calls/s | 21,000 (20,200) | 20,800 (20,300) |
| `MSet` of 10 keys, 32 callers, calls/s | 8,800 | 10,000 |
| `Add`, 32 callers, calls/s | 20,000 (23,800) | 19,200 (21,800) |

### HTTP

One run before 0.1.0 on an idle 32-core AMD EPYC, with five nodes on loopback and 2 million keys of 24 + 64 bytes:
`go test ./cmd/atoll -run '^$' -bench FullSize/http`. The Redis protocol is faster, since it pipelines.

| | Keeper | Cache |
|---|---|---|
| `GET`: one caller; 32 callers | 0.38 ms; 17,300 a second | 0.52 ms; 15,100 a second |
| `PUT`: the same | 1.7 ms; 10,400 a second | 1.7 ms; 9,200 a second |
| A page of 100 keys with values: the same | 0.83 ms; 7,200 a second | 2.4 ms; 1,300 a second |
| A watch of every key, until `synced` | 5.1 s | 8.9 s |

### Scans and watches

A cache asks its keeper for the keys that its listeners want, with their values, and gets each change once. A keyevent channel or a pattern
that starts with `*` therefore costs the site's network as much as another keeper does. Past 128 KiB of patterns, a node asks for shorter prefixes.

One run before 0.1.0, on an idle 32-core AMD EPYC, with five nodes on loopback and 2 million keys of 24 + 64 bytes:
`go test ./internal/api/watch -run '^$' -bench Reads -benchtime 1x`. Times in ms are medians.

| | Keeper | Cache |
|---|---|---|
| `SCAN`: a prefix with 100 keys; all keys | 0.15 ms; 1.2 s | 1.3 ms; 6.8 s |
| `DBSIZE` | 0.08 ms | 0.24 ms |
| `ATOLL.WATCH` until `synced`: 100 keys; all keys | 2.3 ms; 2.6 s | 2.0 ms; 8.9 s |
| A `SET` alone; until its notification; until its value in a watch | 1.0 ms; 1.4 ms; 1.4 ms | 1.5 ms; 1.8 ms; 1.6 ms |

These are from one run of `-bench FullSize` before 0.1.0, on the same machine while it was busy.

| | Keeper | Cache |
|---|---|---|
| Resident MiB at rest: never scanned; after those scans and watches | 259; 270 | 20; 41 |
| Pipelined writes/s beside a subscriber of all keys; about 200,000 with none | 183,000 | 146,000 |

In two runs of `-bench Merge` before 0.1.0, a watcher had another site's 200,000 keys 1.7 and 1.8 s after the heal on a keeper, and 3.3 and 5.8 s
on a cache. In the slowest, its watch fell 2 s behind and was started again.

### Safe retries

An ID takes about 107 bytes on each keeper for 11 to 12 minutes, and 49 in the feed. That of an increment takes 8 bytes more, and on a keeper its key too. These were measured before 0.1.0, with `redis-benchmark -r 2000000` on the third node of three under `atoll up --direct`, on a busy 32-core AMD EPYC.

| Command | `-P 16`, three runs | `-c 1`, median |
|---|---|---|
| `INCR` | 116,000 to 119,000 a second | 1.7 ms |
| `ATOLL.ONCE id INCR` | 75,000 to 92,000 a second, until the limit on IDs | 1.8 ms |
| `ATOLL.OUTCOME`: `SAVED`; an unused ID | | 1.7 ms; 200 ms |

### The command line

`import` and `restore` keep a compressed copy of the data in `$TMPDIR` while they run. They go at the pace of the slowest site that is connected, and give way to small writes. `--rate 5000` caps the keys a second.

A cache fetches every page from its keeper, so give large jobs to a keeper. These are single runs before 0.1.0 on an idle 32-core AMD EPYC,
with five nodes on loopback and 2 million keys of 24 + 64 bytes: `go test ./cmd/atoll -run '^$' -bench FullSize`.

| | On a keeper | On a cache | The command's memory |
|---|---|---|---|
| `status` | 13 ms | 12 ms | 26 MiB |
| `restore --discard` | 9.2 s | 12 s | 53 MiB |
| `import`, CSV of 180 MB, into an empty mesh; three runs | 6.4 to 9.1 s | | 343 MiB |
| `conflicts`, with one on each of 200,000 keys | 1.8 s | 2.8 s | |

`backup` and `export` read each key with its history. With the same five nodes on four cores, a backup took 8.7 s on a keeper and 30 s on a cache, in 49 MiB.

`restore --overwrite` also reads each key first. With 1 million keys on two shared cores, it took 14% and 23% longer than `--discard` in two runs.

### Conflicts

Storage gives the cost of an entry. Histories are read beside a node's other work, and a keeper remembers about 32 MiB of the long ones that it read last. For a restore or a dismissal the host reads the key's history, and writes that came through the same keeper wait up to 250 ms for that. Past that time the command gets `TRYAGAIN`, and the host reads on for the next try. A list that is too large for one reply comes in pages from `ATOLL.DUMP`; the Go client and the HTTP API do that by themselves. Copying 2 million entries after a step took 1.9 s without the disk (before 0.1.0 on a busy AMD EPYC, from `go test ./internal/storage/store -run '^$' -bench Prune`).

### Metrics and the status

Before 0.1.0, with `curl` on a shared 32-core EPYC, a cache among 400 nodes gave `/metrics` (7 kB) in 2 ms. It gave `/v1/status` (42 kB) in 1 ms, or 75 ms with a survey. Being scraped added 3.5 MiB to its memory.

### A site feeds at most six others

In virtual time, with 30 sites of 4 nodes, 24 ms apart, and 10,000 writes a second:

| | The host feeds all 29 | It feeds 6 |
|---|---|---|
| The host sends | 225 Mbit/s | 61 Mbit/s |
| The next busiest node | 18 Mbit/s | 49 Mbit/s |
| A write waits: p50; p99 | 34; 42 ms | 59; 68 ms |
| Longest wait when the host is killed | 470 ms | 562 ms |

### Planted bugs

`go run ./test/sim/plant` builds the simulator with one bug at a time, and counts the seeds that
catch it. Of seeds 1 to 400, in release 0.1.0:

| Bug | Caught by | Bug | Caught by |
|---|---|---|---|
| Answer before the standby's sync | 243 | Resend what may be ordered | 230 |
| Skip the seal | 236 | Order a repeat | 102 |
| Open without reports | 282 | Carry no state along in a merge | 22 |
| Order before catching up | 0, but a script does | Never offer the tail | 290 |
| Reuse an origin | 92 | Lead from an empty disk | 2 |
| Drop a loser | 46 | Ignore the token | 122 |
| A tail skips the new standby | 167 | A cache forgets what it served | 15 |
| "No such key" from a partial copy | 3 | | |

Each bug in the read barrier fails some test that CI runs:

| Bug | Of CI's 40 seeds | Tests of `fresh` and `cache` |
|---|---|---|
| Ignore freshness | 17 | 2 |
| Fresh without the records | 5 | 21 |
| Any break is a split | 2 | 20 |
| Trust a woken host | 0 | 3 |
| Waive at once | 0 | 4 |
| Exempt a debt | 0 | 4 |
| Forget a wake | 0 | 3 |
| Bar every key in a late merge | 4 | 0 |
| Ignore accounts | 0 | 7 |
| Ignore a silence | 0, but a script does | 1 |
| A cache trusts any keeper | 0 | 1 |

### The audit on real machines

Before 0.1.0 it ran on six real machines, with partitions, power loss and a wiped machine. Three of the last four records, of about 800,000 commands each, passed.
The fourth found a cache that listed a conflict which it had just dismissed. That is fixed, and is a script in `caches_test.go`; the fix has not run on real machines.

### The emulator

Before 0.1.0, on a shared 32-core AMD EPYC, it took 1.3 cores for 100,000 packets a second and 4.4 for 500,000, and was late by 0.16 ms at p99
(`go test ./test/drill/emulator -run - -bench Forwarding -benchtime 1x`). With no core free, that was 5 to 7 ms.

### Beside Valkey, on a slower machine

Three runs before 0.1.0 on a machine half as fast, without etcd, gave lower ratios: 0.9 to 1.3 for writes, 1.1 to 1.3 for writes 32 deep, 0.8 to 0.95 for reads, 5.5 to 6.2 for reads 32 deep,
and 0.97 for peak memory. So only pipelined reads are twice Valkey's.

### The checker's own cost

With `-run '^$' -bench BigRun -benchtime 1x`, on 4 cores of a shared AMD EPYC, 70 million operations take 27 s and 4.8 GB to check,
record included. With `-keepers 10`, which makes nine nodes in ten caches, they take 33 s and 5.3 GB. Many faults or one very hot key cost more.

## The main job on 0.4.0 and 0.5.0

`tidewater` ran on each in turn, three times.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Runs that kept every promise | 2 of 3 | **0 of 3** |
| Longest wait | 8.46; 4.26; 3.83 s | 5.31; 5.13; 5.21 s |
| Writes that waited too long | 1,219; 0; 0 | 7; 1; 1 |
| Longest wait at a merge | 8.5; 3.5; 2.9 s | 5.3; 3.3; 4.8 s |
| The p99 wait, from 5 s after each event | 0.75; 0.41; 0.49 s | 0.54; 0.52; 0.61 s |
| The largest merge can be read everywhere after | 21; 19; 19 s | 22; 22; 21 s |
| Writes never confirmed as saved | 0.08; 0.05; 0.05% | 0.06; 0.06; 0.06% |
| Reads refused | 0.005; 0.005; 0.005% | 0.005; 0.005; 0.006% |
| Processor time on caches | 2,197; 2,133; 2,182 s | 2,248; 2,270; 2,270 s |
| Processor time on keepers | 2,160; 2,095; 2,170 s | 2,212; 2,237; 2,232 s |

None of these runs lost a saved write or gave a wrong answer. The physical machine was busy in the first run of each. 0.5.0's fixes take 3 to 4% more processor time.

## Figures that the manual gave before the last runs of 0.6.0

### The main job

`tidewater` has 400 nodes on 12 sites, 2 million keys and 30,000 writes a second, through splits, merges and a host crash. It ran on 0.5.0 and on a late build of this release in turn, three times each. The physical machine withheld very different amounts of processor time, so compare runs that are alike in the first row.

| | 0.5.0 | This release |
|---|---|---|
| Processor time that the physical machine withheld | 174; 9; 342 s | 28; 907; 4 s |
| Runs that passed the checker | **1 of 3** | **2 of 3** |
| Longest wait | 6.2; 4.8; 15.9 s | 5.4; **12.6**; 4.4 s |
| Longest wait at the first heal | 3.9; 2.4; 15.7 s | 1.3; 12.6; 1.5 s |
| The first merge can be read everywhere after | 29; 22; 62 s | 8.5; 17; 8.1 s |
| A calm write, p50 | 166; 130; 163 ms | 106; 186; 99 ms |
| A calm write, p99 | 0.86; 0.50; 11.6 s | 0.36; 3.6; 0.25 s |
| `UNCERTAIN` answers | 16,767; 12,633; 873,554 | 7,072; 18,197; 6,538 |
| Writes never confirmed as saved | 0.08; 0.06; 10.8% | 0.03; 0.16; 0.03% |
| Reads refused | 25,685; 3,565; 3,951,488 | 2,074; 2,533; 1,941 |
| Cores on the nodes | 21.3; 21.4; 21.2 | 20.8; 19.7; 20.4 |
| Cores for the emulator and the load | 6.0; 6.1; 5.9 | 5.1; 4.9; 5.0 |
| Written to all disks | 26; 27; 25 GiB | **40; 38; 41 GiB** |

None of these runs lost a saved write or gave a wrong answer. The promise that three of them broke was that of 5 s. The checker passed the wait of 5.4 s, since it does not count [every part of a wait](../../docs/internals/checker.md). Each release ran with its own emulator, and this one's is cheaper.

**There is little margin.** An invented workload of the same size, `--random 301 --full`, ran once while the physical machine withheld about 7 cores. From its first heal on, writes waited 14 s, and 11% were never saved. The journal says [where the time goes](where-the-time-goes.md), beside the hardware's limits.

### Many small sites

`convoy` has 118 nodes on 50 sites and 320 writes a second, and a site leaves or returns each second. It ran on 0.5.0 and on a late build of this release in turn, three times each, on an idle machine of 32 cores. That withheld at most 5 s of processor time in a run.

| | 0.5.0 | This release |
|---|---|---|
| Runs that kept every promise | **0 of 3** | 3 of 3 |
| Reads refused | 52; 45; 22% | 0.002; 0.15; 0.002% |
| Writes never confirmed as saved | 3,294 to 11,022 | 7 to 10 |
| The slowest merge can be read everywhere after | 75; 60; 45 s | 10.5; 9.5; 3.0 s |
| Cores on the nodes | 11.8 to 12.5 | 7.3 to 7.6 |

Of three invented fleets in the simulator, on an earlier build, one broke the promise of 5 s.

### Other drills

The storms ran on 0.4.0, and the rest on builds from shortly before it.

| Drill | Runs that kept every promise | Longest wait |
|---|---|---|
| `district`: 60 nodes | 3 of 3 | 3.0 s in each |
| `storm`: one large merge, on a busy physical machine | **2 of 3** | 4.5; 3.7; 8.5 s |
| `storm-conflicts`: the same, with 204,000 conflicts | **2 of 3** | 3.2; 6.0; 3.7 s |
| Seven scenarios of thin, fading or satellite links, small packets and dying gateways, on four cores each | 21 of 21 | 0.5 to 4.9 s |
| The best node's site returns over a link of 1.5 Mbit/s | 3 of 3 | 3.3; 3.5; 3.3 s |
| The host's site restarts at peak load, and then loses its keepers: 86 nodes, on 16 cores beside another drill | **1 of 3** | 5.3; 6.0; 4.9 s |

### Separate machines

These ran on virtual machines of eight cores, with one or two sites each, 24 ms apart and with 2% loss. At times, other tenants took over half of a machine's processor time. The first two rows are of this release, and the others of earlier ones.

| Test | Result |
|---|---|
| `tidewater`'s load on twelve machines, one run | Nothing was lost. Writes waited 3.7 s at a split in halves, **11.6 s** at its heal, 5.3 s at the host's crash, and **14.8 s** when the host's site left. |
| The same, offered 60,000, 100,000 and 150,000 writes a second | It saved 55,000, 76,000 and 62,000 a second. One starved site saved almost none. |
| All of `district` loses power, nine times in three runs | Nothing was lost. After a start, writes waited under 3 s, but once **10.2 s**. |
| `tidewater`'s load, with a power cut at the host's site, in three runs | Nothing was lost. Writes waited 3.5 to 3.8 s at the cut, and 3.7 to 4.4 s at the return. In one run's merge, a starved site waited **9.1 s**. |
| `ocean`: 1,000 nodes and 10 million keys, at 60,000 writes and 600,000 reads a second | **It failed its one run.** Nothing was lost, but writes waited up to 15 s, 13% of reads were refused, and the merge missed its 30 s. An earlier build passed once. |
| The same at 100,000 writes, on that earlier build | Nothing was lost, but **writes waited up to 15 s**. |

