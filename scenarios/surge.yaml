# Two and five times the writes that the links can carry, with a split in the second surge.
name: surge
seed: 11
duration: 60s
sites:
  - {name: base, nodes: 5, ram_gib: [64, 32, 16, 4], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 300}}
  - {name: camp, nodes: 5, ram_gib: [48, 16, 8, 4], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 300}}
  - {name: pier, nodes: 5, ram_gib: [16, 8, 8, 4], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 300}}
links:
  - {name: base-camp-radio, between: [base, camp], kind: radio, rtt: 10ms, jitter: 2ms, loss: 0.02, mbit: 8}
  - {name: camp-pier-radio, between: [camp, pier], kind: radio, rtt: 10ms, jitter: 2ms, loss: 0.02, mbit: 8}
load:
  writes_per_s: 300
  reads_per_s: 3000
  classes:
    - {prefix: note, keys: 15000, op: set, value_bytes: [200, 400], write_share: 0.8, read_share: 0.7, zipf: 0.8, local: 0.85}
    - {prefix: stock, keys: 15000, op: incr, value_bytes: [8, 8], write_share: 0.2, read_share: 0.3, zipf: 0.5, local: 0.6}
events:
  - {at: 8s, do: rate, surge_per_s: 5700, capacity: 3000}
  - {at: 20s, do: rate, surge_per_s: 14700, capacity: 3000}
  - {at: 30s, do: split, sides: [[base], [rest]]}
  - {at: 35s, do: heal}
  - {at: 54s, do: rate, surge_per_s: 0}
