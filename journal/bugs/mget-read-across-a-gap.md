# A keeper's MGET read across a gap

**Found by** a model-run tester of reads and elections.

**How it showed.** After a site's gateway died, `MGET` on a keeper there gave an increment without the other key of the `MSET` that it built on.

**Cause.** With a new parent, live batches come at once, and the missed ones a round trip later. Each was shown as it came, and the barrier minds only gaps that are 2 s old.
A parcel had the same fault, since the store takes it in key by key.

**Fix.** The lease also says whether the copy is intact (`internal/fresh/intact.go`). That is cleared before the store takes a batch past a gap, or any parcel. A read of several keys waits for it,
and checks afterwards that it held throughout. Reads of one key go on.

**Tests.** `TestSeveralKeysShowNoWriteWithoutTheOnesBeforeIt`, `TestSeveralKeysAreNotReadAcrossAGap`, and one of the rule itself. Every storm must now end with all copies intact.

**Cost.** `MGET` waits about a round trip after a change of parent or host, and for as long as a keeper takes to join a parcel.

**Rejected.**
- Holding a batch back until its gap is filled. An epoch may continue another island's origin, so answers would wait for a whole merge.
- Checking that nothing was applied during the read. A long `MGET` would never pass under load.

A gap that a real split leaves open was [mended later](mget-torn-in-a-merge-or-split.md).

**In `cases/`:** `whole-reads/keeper-mget-skips-gap`.
