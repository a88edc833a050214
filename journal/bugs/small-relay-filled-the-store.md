# A small relay filled the store, and the status was wrong about outgrown nodes

**Found by** the model-run tester of [the store's limit](room-small-nodes.md), and by the developer who fixed those finds.

| How it showed | Cause | Fix |
|---|---|---|
| A small cache that linked two sites made the island refuse new keys, once enough writes had passed | It stored every batch that it relayed, and a copy that it had only as a relay counted for the limit | An outgrown node with no duty stores no batch, and drops its copy even if it has children. One that only relays is outgrown at its own limit |
| `status --wait` never passed on an outgrown relay | A node in the feed counted as about to become a keeper | One that holds nothing is settled |
| An emptied keeper did not copy a store that had outgrown all keepers, yet `status --wait` passed | It was a settled cache | The warning `outgrown`, for which the wait fails |

**Tests.** `TestASmallCacheThatLinksTwoSitesNeverFillsTheStore`, `TestAnOutgrownKeeperThatLinksTwoSitesReadsThroughAnother` and `TestAnEmptiedKeeperThatCannotCopyTheStoreIsNotSettled` in `sim`.

**Cost.** A relay that has given way has no copy to serve from in a split. An outgrown node that must be standby, as the host's only neighbour, still stores what passes.

**Rejected.** Letting the emptied keeper copy anyway. It holds the parcel beside the store, so it may run out where the others do not.

**On the way.** A relay that drops its copy stays in the feed, so its lease was no longer forgotten, and an empty store could have passed for whole. The drop now forgets it.
