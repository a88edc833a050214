# One bad sector stopped the sound nodes of an island

**Found by** a model-run tester of disks (`test/cases/disks/damaged-log-wedges-island`).

**How it showed.** A keeper with a damaged log returned to two sound ones that were behind. No node read or wrote until it was stopped.

**Cause.** A checkpoint is written beside live writes, so it shows states of records that only the next log claims. With that log damaged, any parcel would have carried those states unnamed, so the node built empty ones. It still reported all that it held, and the host waited.

**Fix.** The start names those states by a stand-in: one record of a new origin, derived from the checkpoint, so that it needs no write. The copy is then exact again and builds parcels like any other. The case for empty parcels has gone.

**Not taken.**

| Option | Why not |
|---|---|
| Offer nothing until the lost records come | If they never do, its saved writes reach nobody, it can never be host, and as a gateway it blocks every parcel behind it. Two such nodes wait for each other. |
| Pass on the checkpoint's bound | Each receiver is then in the same state. |
| Claim the lost records | Nobody would fetch them when their holder returns. |
| Discard the checkpoint | Two keepers with one bad sector each would lose the store. |

**Tests.** `TestACheckpointThatShowsALostLogStopsNobody` in `sim`, and `TestAStandIn...` in `replica`.

**Cost.** One more origin in frontiers and tokens, for good, for each such loss. Until a holder of the lost frame returns, an island can have part of an `MSET` that was in it. [Ties](../decisions/whole-reads.md) now refuse to read it with other keys (`TestAnMSETFromALostLogCountsAsAPart`).
