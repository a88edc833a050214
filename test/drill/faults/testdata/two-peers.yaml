# The best node is left with a link to near-0, and with far-0, which hears it but is not heard.
name: two-peers
seed: 1
duration: 45s
sites:
  - {name: best, nodes: 1, ram_gib: [64], lan: {rtt: 3ms, mbit: 200}}
  - {name: near, nodes: 1, ram_gib: [2], lan: {rtt: 3ms, mbit: 200}}
  - {name: far, nodes: 1, ram_gib: [16], lan: {rtt: 3ms, mbit: 200}}
  - {name: town, nodes: 5, ram_gib: [32, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
links:
  - {name: best-town, between: [best, town], kind: wifi, rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}
  - {name: best-far, between: [best, far], kind: wifi, rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}
  - {name: best-near, between: [best, near], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
  - {name: far-town, between: [far, town], kind: wifi, rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}
  - {name: near-town, between: [near, town], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
load:
  writes_per_s: 1000
  reads_per_s: 5000
  roaming: 0.1
  classes:
    - {prefix: team, keys: 4000, op: set, value_bytes: [28, 56], write_share: 0.5, read_share: 0.4, zipf: 0.8, local: 0.7}
    - {prefix: stock, keys: 4000, op: incr, write_share: 0.3, read_share: 0.3, zipf: 0.5, local: 0.6}
    - {prefix: beds, keys: 200, op: cas, write_share: 0.05, read_share: 0.2, zipf: 0.99, local: 0.5}
    - {prefix: note, keys: 2000, op: del, write_share: 0.15, read_share: 0.1, local: 0.6}
events:
  - {at: 5s, do: link, name: best-town, up: false}
  - {at: 5s, do: link, name: best-far, one_way: best}
