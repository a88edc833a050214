# The checker excuses an old answer only by a real split

**Problem.** The checker passed runs with reads up to 22 s stale. It listed the cases in which a write was due, and all else was excused: any change
of two nodes, any pause of several, any change of a cache's keepers. On the three scripts of `shared/cases/stale-reads.go.txt`, under the
simulator's client load, it found a wrong answer in 1 of the 12 faulty runs.

**Options.**

| Option | Why or why not |
|---|---|
| Add a "due" case for each of the three scripts | The next fault would be excused again. The default was the fault. |
| Judge each read against each earlier write, straight from the rule | Exact, but quadratic on a hot key during a split, and counters need sums. |
| Turn the default round inside the present tables (chosen) | A write is owed unless some choice of host and holders that fits the record gives an excuse. The ladders and the ranking graph stay. |

**What made it fit.**

- The tables say "due from a time on, for good", but a waiver begins 2 s after a split. So an era is cut at that moment, and a debt becomes lasting only
  when the node has served a read under it. A cache's stay ends there too, since its read may have come from a keeper that is now gone.
- The record does not name a write's host. Every node that was in touch with the writer is a candidate, and a known holder overrides them all.
- A node cannot tell a lost peer from one that is cut off. So a holder on the reader's side ends the merge excuse in both cases.

**Wrong guesses.**

- I took a receipt's host and standby for holders. Seed 245 of that day: a write was in the standby's tail at a split, and the other side's next epoch saved it. Its receipt
  named the old host, which never had it. A receipt now names holders only if no fault met the write.
- "Two nodes hold it, so one loss leaves one" is false where the second was a cache with a duty. It needs two keepers in the island.
- I meant to keep every old demand. One was stricter than the rule: a node that ran alone for over 5 s had to hold everything on its return. That is a real split, and it raised an alarm in 1 seed of 500.
- So was a second: what a restarted keeper had read through another stayed due there for a whole split. The rule waives it, as on a cache.
- A wake of several nodes still unsettles order for 5 s. A host and standby that wake together are an island until they are found, so it is a merge.

**Result.** The same 12 runs all fail, 11 on `fresh-reads` and all on `one-order`. The 12 control runs show no wrong answer. The model mesh, which now applies
the rule tick by tick with full knowledge, raised no alarm in 3,000 seeds.

**Cost.** See `docs/internals/checker.md`. It is greatest with caches and many splits, because stays double: with 12 splits and 10 million operations, 15 s and 2.3 GB against 9.8 s and 1.4 GB on 4 cores.
