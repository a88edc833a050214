# The baseline

Commit `1cb0751`: the first whole version. Every node is a keeper, and every epoch has
a new origin. Later versions are measured against it.

Three runs in a row of each drill, on one 32-core virtual machine that was also building and testing
other work. All six passed, with no needless host change. The third district run said that the machine
was the limit (load 5.8 ms late at p99).

| district, runs 1 / 2 / 3 | |
|---|---|
| Floor, p99 | 94 ms |
| Calm write wait, p50 | 37 / 39 / 40 ms |
| Calm p99 | 104 / 111 / 114 ms |
| Calm p99.9 | 143 / 150 / 155 ms |
| Outage: split | 0.82 / 0.76 / 0.80 s |
| Outage: heal | 0.34 / 0.28 / 0.31 s |
| Merge visible | 2.42 / 2.47 / 2.82 s |
| Outage: host killed | 0.86 / 0.88 / 0.97 s |
| Outage: host returns | 0.66 / 0.55 / 1.18 s |
| Outage: host frozen | 1.11 / 1.19 / 1.02 s |
| Uncertain answers | 851 / 946 / 967 |
| Reads refused | 0.005% each time |
| Keeper's memory | 127 / 121 / 123 MiB |
| Busiest LAN | 414 / 438 / 426 Mbit/s |

Demo: calm p99 79 / 79 / 80 ms against a floor of 59; p99.9 91 / 139 / 109 ms; outages at most 0.68 s.

Two things to know when comparing:

- The report of that commit let an event's outage window take in the start of the next event's, so its
  figure for the swap (1.0 to 1.2 s) is really the freeze's.
- It cannot run `backcountry`. The unpaced preload to 23 keepers on a 50 Mbit/s LAN ended in `UNCERTAIN`
  and a stall. `keepers-and-caches.md` and `overload.md` have what followed.
