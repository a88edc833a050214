# A store that outgrew memory crash-looped its keepers

**Found by** a model-run stress tester (`test/cases/limits/no-quota.py`).

**How it showed.** With 500 MB for each node, all keepers crashed at about 310 MB of values, and again at each start.

**Cause.** The host admitted any write.

**Fix.** Each node measures what it may use, and its advert gives the store that it has room for (`internal/room`). The host compares its own store with the
smallest keeper's figure, so no news has to travel as the store grows. Past it, a request that would add a key or lengthen a value is refused whole (`internal/order/room.go`).
Near the limit, each command is a request of its own, so a `DEL` does not share the fate of a `SET`. An ID that has run or is in doubt gets its usual answer first.
A node that could not hold the store fetches none, and gives up its copy and its duty.
The Go client does not take that refusal of a resend as final, since the first attempt may still be on its way. A status warns of it.

**Tests.** `TestAFullStoreSettlesNoDoubt`, `internal/sim/room_test.go`, `internal/room/room_test.go` and `TestNearTheLimitADeleteSharesNoRequestWithASet`.

**Cost.** A store may take only about a fifth of the smallest keeper's memory, unless `--max-store-mib` says otherwise. Pipelines are slower in the last quarter. An advert is up to 20 bytes longer.

**What failed on the way.** At first a node that was too small just fetched nothing, so a site behind it never caught up. It now passes parcels on, as one with a failed disk does.

**Rejected.**
- Half of the memory. A merge of two full islands then crashes both.
- A refusal for each command inside a saved request. `ATOLL.OUTCOME` would call it saved.
- `--ram-gib` as the memory. It is also set only to choose a host.

**Still open.** A merge of three or more full islands, or into a store that fewer than two nodes can hold, may still run out.
[A start with too large a folder](folder-larger-than-memory.md) and [a small gateway](gateway-held-a-whole-parcel.md) were fixed later.
