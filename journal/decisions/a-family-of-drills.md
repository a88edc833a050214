# Drill a family, not a file

**Problem.** The main job held only on `tidewater`, which everything had been tuned on. Two other workloads of its size waited 10 to 15 s, and one of them collapsed: after its islands regrouped, under a tenth of the writes were saved for 40 s.

**Choice.** `atoll drill --random SEED --full` invents such workloads (`test/drill/scenario/random_full.go`). Tune on seeds below 100, and make claims only on others.

| It varies | Range |
|---|---|
| The mesh | 9 to 14 uneven sites, as stars, chains or any tree, with up to two tunnels across. The host can be at any site |
| Hot keys | One string and one counter for each site, which all sites write: 2 to 8% of all writes |
| Large values | 1 to 4 kB, in 0.3 to 1.2% of writes |
| Faults | Two splits, the first for 24 to 34 s, which half the time regroups before it heals. During each merge the host dies, a leader pauses, a link is swapped or a site drops |

Links get 2.5 to 4.5 times the writes' bytes, as `tidewater`'s have. So a failure is the product's or the machine's, and never a link that could not have carried the load.

`--scale` shrinks nodes, keys and load alike, but sites only by its square root. Each site has three keepers whatever its size, and they cost most. With all twelve sites a fifth of `tidewater` would still have 36.
