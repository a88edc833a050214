# A standby dropped a proposal, and writes stopped for good

**Found by** a model-run tester of disks (`test/cases/short-outage/standby-drops-proposal-stalls`).

**How it showed.** A keeper whose disk had fallen behind became the standby. Writes never resumed, with no error in any log.

**Cause.** Its log's queue was full, so `Hold` dropped the first proposal and told nobody. The host waited for it with no limit.

**Fix.**
- The host's window bounds proposals, so the queue always takes them. Each sync takes all that wait: behind 32 MiB on a slow disk, one would wait over 5 s.
- `Hold` reports a full tail, and the standby seals. The list of refused batches has gone.
- A standby that confirms nothing for 3 s while a proposal waits seals too, whatever the cause.

**Tests.** The `TestAStandby...` tests in `order`, and `TestAKeeperWithABacklogTakesOverAsStandby` in `sim`, which has a slow disk for it. Each failed before.
The last also has the feed refuse batches, which was suspected of leaving a lasting hole. It does not: they are fetched again as a gap.

**Cost.** One sync can be about 4 MiB, where it was 2.

**Not taken.** A limit on the host's side. The host cannot tell a stalled standby from a thin link, over which one batch can take longer than any limit, and then each epoch would end at the same batch.
