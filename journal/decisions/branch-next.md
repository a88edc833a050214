# Why overload, bad links and health wait on the branch `next`

**Problem.** Flow control, simulated processors, health, link flaws, discovery and the quota were built side by side with the last fixes to freshness: about 10,000 lines.
Merging them would have brought their gains at once. It would also have redrawn every seed behind the clean sweep in `accounts.md`.

**How I knew.** The first sweep of the joined work had a wrong answer, or a false alarm, in about one seed in 2,500. Two were faults of the product and are mended (`detour-seeds.md` there).
Since then about 30,000 seeds have been judged, across several commits. That is too few to say that it keeps the promises, so main does not have it.

`next` has main as an ancestor, and all the hooks that its authors held back. Before it is merged:

| What | Where |
|---|---|
| `TestCopiedFoldersMeetTheirMesh` fails: a parcel outlasts the 0.5 s grace, and the host flaps | `internal/sim` |
| `redis-cli --pipe` gets `TRYAGAIN`, where it must be slowed: `TestALongPipelineIsAnsweredInTimeAndCountsOnce` | `compat` |
| Several new scripts pass only on some seeds. `TestASiteThatTheFeedCannotReachSavesItsOwnWrites` failed a third of them | `internal/sim/health_test.go`, `links_test.go` |
| Three loosenings of the checker have had no second reading | `b02ca91`, `1d70fc7`, `80fe4a7` |
| Nor have three changed tests | `share_test.go`, `TestAHostsDeathExcusesNothing…`, `TestANewHostWaitsFor…` |
| Nothing there has run on 400 nodes, and no sweep of 100,000 has run | |
| `thin-host` still waits 10.8 s, and takes up to 38 s to agree | |
| The wire version, the changelog, the README's table of pages, and the guarantees for a keeper that acts as a cache and for overload | |

Its authors' figures, each from few runs on shared cores, are in its own journal files. The longest waits were 2.0 to 3.6 s in `satellite-swap`, 3.4 s in `satellite-gap`,
0.5 s in `fade`, 2.6 s in `thin-detour`, 3.7 s in `thin-dead-end` and 4.0 s in `site-restart`.

Two more branches hold work that it lacks: `paths-rejoin` (a failing script of a rejoin behind 0.7 Mbit/s) and `paths-idle` (less idle traffic, at the cost of slower failover).

These seeds were judged wrong on its way, and nobody has traced them: 740099 and 740244 on the branch `apps-seeds`, 770047 at `e70c253`, and 92 and 760 on a commit that was not kept.
