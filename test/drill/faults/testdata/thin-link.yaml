# Camp falls a minute behind at 2,000 writes/s. Its link comes back thin, and drops twice before it has caught up.
name: thin-link
seed: 1
duration: 150s
sites:
  - {name: base, nodes: 6, ram_gib: [32, 16, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 300}}
  - {name: camp, nodes: 2, ram_gib: [2, 1], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 300}}
links:
  - {name: radio, between: [base, camp], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 100}
load:
  writes_per_s: 2000
  reads_per_s: 4000
  roaming: 0.1
  classes:
    - {prefix: team, keys: 200000, op: set, value_bytes: [128, 192], write_share: 0.8, read_share: 0.7, local: 0.9}
    - {prefix: stock, keys: 10000, op: incr, write_share: 0.2, read_share: 0.3, zipf: 0.5, local: 0.6}
events:
  - {at: 5s, do: link, name: radio, up: false, mbit: 10}
  - {at: 65s, do: link, name: radio, up: true}
  - {at: 71s, do: link, name: radio, up: false}
  - {at: 77s, do: link, name: radio, up: true}
  - {at: 83s, do: link, name: radio, up: false}
  - {at: 89s, do: link, name: radio, up: true}
