# A site's keepers serve through another site, and then from their own old copies.
name: thin-then-cut
seed: 1
duration: 30s
sites:
  - {name: a, nodes: 5, ram_gib: [64, 32, 16, 4], lan: {rtt: 2ms, mbit: 300}}
  - {name: b, nodes: 4, ram_gib: [32, 16, 8, 4], lan: {rtt: 2ms, mbit: 300}}
links:
  - {name: wide, between: [a, b], kind: radio, rtt: 10ms, mbit: 50}
  - {name: thin, between: [a, b], kind: radio, rtt: 30ms, mbit: 1, up: false}
load:
  writes_per_s: 1500
  reads_per_s: 1500
  classes:
    - {prefix: n, keys: 5000, op: set, value_bytes: [100, 200], write_share: 0.7, read_share: 0.6, zipf: 0.5, local: 0.7}
    - {prefix: i, keys: 2500, op: incr, write_share: 0.3, read_share: 0.4, zipf: 0.7, local: 0.5}
events:
  - {at: 3s, do: swap, from: wide, to: thin, gap: 100ms}
  - {at: 14s, do: split, sides: [[a], [b]]}
  - {at: 24s, do: swap, from: thin, to: wide, gap: 100ms}
  - {at: 25s, do: heal}
