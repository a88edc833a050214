# A small gateway ran out of memory on a parcel that it only passed on

**Found by** the developer of [the store's limit](store-outgrew-memory.md), by reading. `test/cases/limits/small-gateway-passes-a-copy` shows it on real processes.

**How it showed.** A gateway with 100 MB to spare crashed when a keeper behind it copied a store of 130 MB.

**Cause.** It kept every chunk until the transfer had ended, and its source sent as fast as the link allowed.

**Fix.** It asks with a window, gives credit as its slowest taker moves on, and lets go of the chunks behind that (`merge/relay.go`). A cut transfer resumes from the source, at the taker's place.

**Tests.** `TestASmallRelayHoldsOnlyAWindowOfAParcel` in `merge`, and `TestASmallRelayPassesOnAWholeCopyThroughBreaks` in `sim`.

**Cost.** One more kind of message. Other takers waited for the slowest, until [transfers got lanes](slow-copy-blocked-a-gateway.md).

**On the way.** With every taker cut off, the transfer got no credit and stalled for 10 s. It is now cancelled once its window is full.

**Left open, and [since fixed](full-islands-ran-out-of-memory.md).** Keepers hold whole parcels beside their stores, so several full islands can run one out of memory (`test/cases/limits/full-islands-merge-out-of-memory`).
Declining such a parcel would leave the merge unfinished for good, with deletes refused too. A fix needs parcels that are built and joined from disk.
