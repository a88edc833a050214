# Tidewater's mesh for 30 minutes at 2% loss, with no event: the host must not change. The load is what a 4 GB record allows.
name: calm
seed: 7
duration: 1800s
sites:
  - {name: base, nodes: 46, ram_gib: [128, 64, 32, 16, 8], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 500}}
  - {name: camp, nodes: 38, ram_gib: [32, 32, 16, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: pier, nodes: 34, ram_gib: [48, 16, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: mill, nodes: 30, ram_gib: [32, 16, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: dune, nodes: 28, ram_gib: [16, 16, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: lock, nodes: 24, ram_gib: [16, 8, 8, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: port, nodes: 48, ram_gib: [96, 64, 16, 16, 8], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 500}}
  - {name: fair, nodes: 40, ram_gib: [32, 16, 16, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: ford, nodes: 32, ram_gib: [32, 16, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: silo, nodes: 30, ram_gib: [24, 16, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: cove, nodes: 26, ram_gib: [16, 8, 8, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: weir, nodes: 24, ram_gib: [16, 8, 4, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
links:
  - {name: base-port-radio, between: [base, port], kind: radio, rtt: 16ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 100}
  - {name: base-camp-radio, between: [base, camp], kind: radio, rtt: 10ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 100}
  - {name: base-pier-radio, between: [base, pier], kind: radio, rtt: 12ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 80}
  - {name: camp-mill-wifi, between: [camp, mill], kind: wifi, rtt: 6ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 80}
  - {name: pier-dune-radio, between: [pier, dune], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 80}
  - {name: dune-lock-radio, between: [dune, lock], kind: radio, rtt: 10ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 60}
  - {name: port-fair-radio, between: [port, fair], kind: radio, rtt: 8ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 100}
  - {name: port-ford-radio, between: [port, ford], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 80}
  - {name: fair-silo-wifi, between: [fair, silo], kind: wifi, rtt: 6ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 80}
  - {name: ford-cove-radio, between: [ford, cove], kind: radio, rtt: 16ms, jitter: 5ms, loss: 0.02, burst: 2, mbit: 60}
  - {name: silo-weir-radio, between: [silo, weir], kind: radio, rtt: 12ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 60}
  - {name: mill-fair-tunnel, between: [mill, fair], kind: tunnel, rtt: 55ms, jitter: 15ms, loss: 0.02, burst: 2, mbit: 50, mtu: 1280}
  - {name: base-pier-tunnel, between: [base, pier], kind: tunnel, rtt: 50ms, jitter: 12ms, loss: 0.02, burst: 2, mbit: 50, mtu: 1280, up: false}
load:
  writes_per_s: 10000
  reads_per_s: 30000
  roaming: 0.02
  classes:
    - {prefix: team, keys: 400000, op: set, value_bytes: [28, 56], write_share: 0.5, read_share: 0.35, zipf: 0.8, local: 0.85}
    - {prefix: stock, keys: 1100000, op: incr, value_bytes: [8, 8], write_share: 0.3, read_share: 0.25, zipf: 0.5, local: 0.6}
    - {prefix: beds, keys: 20000, op: cas, value_bytes: [8, 16], write_share: 0.04, read_share: 0.25, zipf: 0.99, local: 0.5}
    - {prefix: note, keys: 480000, op: del, value_bytes: [48, 160], write_share: 0.16, read_share: 0.15, zipf: 0.5, local: 0.6}
