# Two silent nodes under different parents had a host unnoticed

**Found by** scripting a line that [an earlier entry](../decisions/accounts.md) had left open. It failed on all five seeds tried.

**How it showed.** Two sites of one node each reach the host by different ways, and have a link of their own. Both ways are cut while the parents stall, so the view is slow to show it.
The two elected a host and saved a write. The main side read without it 2.2 s later, and had not yet counted a real split.

**Cause.** A parent told of a silence only if two nodes below its own links were silent. Each of these parents had one.

**Fix.** An ask now says since when one node has been silent, and since when two (`internal/fresh/silence.go`). Each parent keeps the earliest two.
The one is named, since two parents may tell of the same node while the tree moves, and a dead node must not count twice. An ask in calm is a byte shorter.

**Tests.** `TestTwoSilentNodesUnderDifferentParentsMayHaveAHost` in `sim`, and one of the relay for the name.

**Cost.** An ask on each hop when a single node falls silent. Any two nodes that stay silent in the view for 2 s now stop reads, wherever they are. Before, they had to share a parent.
