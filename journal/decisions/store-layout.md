# The store's layout

## The problem
2 million keys (24 + 64 bytes) should fit under Valkey's 278 MiB, Apply runs 30,000 times a second on every node, and Export
must be repeatable while hostile keys must not crowd the index. All figures are from a 32-core EPYC shared with other work (load 10 to 19).

| | Heap | One collection, 2 cores |
|---|---|---|
| `map[string]record.State` | 700 MiB | 671 ms |
| Own index and arena | 247.5 MiB | 3 to 22 ms |

## The choice
- **Arena:** size classes with no holes. Freeing a cell moves the class's last one into it. A log with a compactor was the
  other option (not built): it needs spare room, and a background pass that Export would race.
- **Index:** extendible hashing over one-cache-line buckets that point straight at cells, so Get waits for memory twice. Tables split
  at limits spread from 60% to 90%. Batches of 250 new keys, while growing to 2 million: p50 43 µs, p99 454 µs, max 1.1 ms.
- **Rows** in first-write order give Export an order that no hash seed affects, so the seed can be random. Each holds the generation
  of its last change, for marks. A prefix scan can be built on row numbers, which never change.
- **The shown value** is stored ahead of the state, so Get decodes nothing.

## Measured
| | |
|---|---|
| Apply, random keys of 2 million, one entry at a time | 883 ns a write |
| The same, touching 16 entries' buckets, cells and rows first | 290 to 420 ns, no allocation (32 at a time: 290, no gain) |
| With values of 1 to 64 bytes | 1,087 ns, then 454 ns |
| Get, one lock: 1, 4, 16 readers | 387, 156, 59 ns of wall time each |
| Get, 16 stripes | 512, 111, 29 ns; 15 ns with 32 readers |
| Export: all; 200,000 changed | 1.05 s, 71.4 bytes a key; 0.15 s, 75.1 bytes |
| Import: all; 200,000 keys that all conflict | 0.78 s; 0.17 s |
| A history entry | 347 bytes |
| An empty store | 400 ns, 1.7 KB |

The one-reader Get figures differ by more than one lock can explain; I put that down to the machine's load, and did not repeat it.

## What went wrong
- The first Apply took entries one at a time, and spent two thirds of its time waiting for memory.
- The churn test found that an emptied class kept its last page: 7.5 MB held 0.5 MB of data after values shrank. Pages now shrink too.
- **Resident memory is under Valkey's only with a tight collector.** The pages count as live heap, so the collector allows garbage in
  proportion to them. Peak RSS after filling and 1.8 million overwrites, in a test process that makes garbage:

  | GOGC | 100 | 25 | 10 | 5 |
  |---|---|---|---|---|
  | MiB | 512 | 320 | 284 | 274 |

  Pages outside the heap would only move the same trade to another setting. Real gains would come from the cell, 112 bytes for 88 of data:
  interning writers and finer classes could save perhaps 8.

## Left for later
- History is ordinary heap behind the `history` type, and Inspect walks all of a key's entries under the lock.
- Apply holds the lock for a whole batch, so a batch of over about 3,000 entries passes 1 ms.
- GetMany and pipelined reads could fetch in groups as Apply does.
