# Only the top two nodes of a site have seeds in the other, or are seeds there. They go for good, and
# the rest restart. The split outlasts the 11 minutes for which an island keeps IDs.
name: long-split
seed: 1
duration: 720s
sites:
  - {name: a, nodes: 4, ram_gib: [32, 16, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 4, ram_gib: [24, 12, 6, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
load:
  writes_per_s: 100
  reads_per_s: 1000
  roaming: 0.1
  classes:
    - {prefix: team, keys: 4000, op: set, value_bytes: [28, 56], write_share: 0.5, read_share: 0.4, zipf: 0.8, local: 0.7}
    - {prefix: stock, keys: 4000, op: incr, write_share: 0.3, read_share: 0.3, zipf: 0.5, local: 0.6}
    - {prefix: beds, keys: 200, op: cas, write_share: 0.05, read_share: 0.2, zipf: 0.99, local: 0.5}
    - {prefix: note, keys: 2000, op: del, write_share: 0.15, read_share: 0.1, local: 0.6}
events:
  - {at: 5s, do: link, name: ab, up: false}
  - {at: 15s, do: kill, node: a-0}
  - {at: 15s, do: kill, node: b-0}
  - {at: 25s, do: kill, node: a-1}
  - {at: 25s, do: kill, node: b-1}
  - {at: 35s, do: kill, node: a-2}
  - {at: 35s, do: kill, node: a-3}
  - {at: 35s, do: kill, node: b-2}
  - {at: 35s, do: kill, node: b-3}
  - {at: 37s, do: start, node: a-2}
  - {at: 37s, do: start, node: a-3}
  - {at: 37s, do: start, node: b-2}
  - {at: 37s, do: start, node: b-3}
  - {at: 700s, do: link, name: ab, up: true}
