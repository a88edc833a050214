# Outgrown hubs took the standby, and stopped new keys

**Found by** a model-run tester of operator tools (`test/cases/limits/outgrown-hubs-stop-new-keys`).

**How it showed.** Three nodes with much RAM and a small limit joined three keepers. One became standby for good, `status --wait` failed everywhere, and soon the store was full.

**Cause.** Hubs go by rank, so the keepers were leaves with no links to each other, and a standby must be the host's neighbour.

**Fix.** All of a site also link to its best node that has room, as they do to the best whose disk works.

**Test.** `TestOutgrownHubsLeaveTheDutiesToKeepers` in `sim`.

**Cost.** One more link for each node of such a site.
