# Taking processors back

**Problem.** `tidewater` took 20.3 cores on its nodes and 5 in the bench, against a goal of 17 in all. Its profiles are flat, so I looked for costs that all code shares.

## How it was measured

Two sites of 27 nodes ran on four cores, at `tidewater`'s rates for each node. Variants ran side by side, on 12 to 16 caches each, and the figures are milliseconds a second from `schedstat`.

| Variant | Without | With | Kept |
|---|---|---|---|
| The program's file is cached in huge pages | 32.4 | 29.2 | Yes, in the drill |
| A profile-guided build | 32.4 | 33.2 | No |
| No log of increments, as a bound | 32.4 | 29.5 | No: it guards against a kill |

**The huge pages are the stand-in's gain, and not the product's.** A real node keeps its processor's table of pages. One in a crowd loses that at every turn.
