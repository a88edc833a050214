# A write that its own node had refused lost its age

**How it showed.** `TestTheBestNodeTakesNoIslandOverAThinLink` failed on 2 of 12 seeds: some writes behind the thin link were refused again and again, while newer ones were saved.

**Cause.** A node notes when a write first came, so that its retry goes first. It did so only on a keeper's answer. A write that ran out of time in the node's own queue came back as new.

**Fix.** Those are noted too (`cache/job.go`). None of 15 seeds fails now, which is too few to prove much.

**Test.** `TestAWriteThatItsOwnNodeHasRefusedKeepsItsAge`.

**Found beside it, and not mended.** `TestALargeValueCostsAThinLinkOnlyItsOwnTime/40ms` fails on about one seed in seven, before and after this work: the value crosses twice, once as a parcel. Its usual seeds pass, but one more byte in a request's header was enough to turn one. A keeper that serves only itself sends no such byte, which hides that weakness from the test as before.
