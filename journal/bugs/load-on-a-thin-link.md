# An import or a restore never ended behind a thin link

**Found by** a model-run tester of the operator's tools (`backups/import-never-ends-on-thin-link`).

**How it showed.** Across an idle 0.5 Mbit/s link, each run of 6,000 rows failed with `UNCERTAIN`, and told the operator to run it again.

**Cause.** The loader always had 384 KiB on its way: 6 s of that link, against a timeout of 2.5 s.

**Fix.** It starts with 16 KiB. The amount doubles in each round while batches take under 250 ms longer than the quickest did, and halves past 500 ms. Going by the extra time lets a long link with room fill up too.

**Test.** `TestAWindowFitsItsLink` models four links. The case shows it on real processes.

**Cost.** About five more round trips at the start.
