# Headroom: 1,000 nodes on 30 sites, 10 million keys and fat links, with a split, a merge and a host crash. It needs many machines.
name: ocean
seed: 9
duration: 60s
sites:
  - {name: north, nodes: 40, ram_gib: [96, 48, 32, 8], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 5000}}
  - {name: northa, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: northb, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: northc, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: northd, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: northe, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: east, nodes: 40, ram_gib: [64, 32, 32, 8], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 5000}}
  - {name: easta, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: eastb, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: eastc, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: eastd, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: easte, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: south, nodes: 40, ram_gib: [80, 32, 32, 8], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 5000}}
  - {name: southa, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: southb, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: southc, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: southd, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: southe, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: west, nodes: 40, ram_gib: [48, 32, 32, 8], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 5000}}
  - {name: westa, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: westb, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: westc, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: westd, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: weste, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: core, nodes: 40, ram_gib: [128, 112, 32, 8], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 5000}}
  - {name: corea, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: coreb, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: corec, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: cored, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
  - {name: coree, nodes: 32, ram_gib: [32, 16, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 2500}}
links:
  - {name: north-core-radio, between: [north, core], kind: radio, rtt: 10ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: northa-north-radio, between: [northa, north], kind: radio, rtt: 6ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: northb-north-radio, between: [northb, north], kind: radio, rtt: 8ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: northc-north-radio, between: [northc, north], kind: radio, rtt: 10ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: northd-north-radio, between: [northd, north], kind: radio, rtt: 12ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: northe-north-radio, between: [northe, north], kind: radio, rtt: 14ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: east-core-radio, between: [east, core], kind: radio, rtt: 12ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: easta-east-radio, between: [easta, east], kind: radio, rtt: 6ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: eastb-east-radio, between: [eastb, east], kind: radio, rtt: 8ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: eastc-east-radio, between: [eastc, east], kind: radio, rtt: 10ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: eastd-east-radio, between: [eastd, east], kind: radio, rtt: 12ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: easte-east-radio, between: [easte, east], kind: radio, rtt: 14ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: south-core-radio, between: [south, core], kind: radio, rtt: 14ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: southa-south-radio, between: [southa, south], kind: radio, rtt: 6ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: southb-south-radio, between: [southb, south], kind: radio, rtt: 8ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: southc-south-radio, between: [southc, south], kind: radio, rtt: 10ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: southd-south-radio, between: [southd, south], kind: radio, rtt: 12ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: southe-south-radio, between: [southe, south], kind: radio, rtt: 14ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: west-core-radio, between: [west, core], kind: radio, rtt: 16ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: westa-west-radio, between: [westa, west], kind: radio, rtt: 6ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: westb-west-radio, between: [westb, west], kind: radio, rtt: 8ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: westc-west-radio, between: [westc, west], kind: radio, rtt: 10ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: westd-west-radio, between: [westd, west], kind: radio, rtt: 12ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: weste-west-radio, between: [weste, west], kind: radio, rtt: 14ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: corea-core-radio, between: [corea, core], kind: radio, rtt: 6ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: coreb-core-radio, between: [coreb, core], kind: radio, rtt: 8ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: corec-core-radio, between: [corec, core], kind: radio, rtt: 10ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: cored-core-radio, between: [cored, core], kind: radio, rtt: 12ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: coree-core-radio, between: [coree, core], kind: radio, rtt: 14ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: north-east-radio, between: [north, east], kind: radio, rtt: 20ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
  - {name: south-west-radio, between: [south, west], kind: radio, rtt: 20ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 1000}
load:
  writes_per_s: 100000
  reads_per_s: 1000000
  roaming: 0.02
  classes:
    - {prefix: team, keys: 2000000, op: set, value_bytes: [28, 56], write_share: 0.5, read_share: 0.35, zipf: 0.8, local: 0.85}
    - {prefix: stock, keys: 5500000, op: incr, value_bytes: [8, 8], write_share: 0.3, read_share: 0.25, zipf: 0.5, local: 0.6}
    - {prefix: beds, keys: 100000, op: cas, value_bytes: [8, 16], write_share: 0.04, read_share: 0.25, zipf: 0.99, local: 0.5}
    - {prefix: note, keys: 2400000, op: del, value_bytes: [48, 160], write_share: 0.16, read_share: 0.15, zipf: 0.5, local: 0.6}
events:
  - {at: 10s, do: split, sides: [[north, northa, northb, northc, northd, northe, east, easta, eastb, eastc, eastd, easte], [rest]]}
  - {at: 25s, do: heal}
  - {at: 45s, do: kill, node: host}
