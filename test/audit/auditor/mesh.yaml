# Fifteen nodes. With default roles, hq and north have caches, and south has only keepers.
name: audit
sites:
  - {name: hq, nodes: 7, ram_gib: [64, 32, 16, 4], lan: {rtt: 2ms, jitter: 1ms, loss: 0.01, mbit: 300}}
  - {name: north, nodes: 5, ram_gib: [48, 24, 8, 2], lan: {rtt: 2ms, jitter: 1ms, loss: 0.01, mbit: 300}}
  - {name: south, nodes: 3, ram_gib: [40, 12, 6], lan: {rtt: 2ms, jitter: 1ms, loss: 0.01, mbit: 300}}
links:
  - {name: radio, between: [hq, north], kind: radio, rtt: 16ms, jitter: 4ms, loss: 0.02, mbit: 50}
  - {name: tunnel, between: [hq, north], kind: tunnel, rtt: 40ms, jitter: 4ms, loss: 0.01, mbit: 50, mtu: 1280, up: false}
  - {name: wifi, between: [hq, south], kind: wifi, rtt: 8ms, jitter: 2ms, loss: 0.02, mbit: 50}
  - {name: ridge, between: [north, south], kind: radio, rtt: 24ms, jitter: 4ms, loss: 0.02, mbit: 50}
