# Forgetting is a count that only its node can undo

**Problem.** A node remembers every peer for ever. A retired one stays a warning in every status, is probed, and makes
a restarted node wait 1.5 s before it leads. And no island can know whether an absent node is dead or only cut off.

| Option | Why not |
|---|---|
| Delete the peer here, and flood the deletion | An island that missed it would never hear. |
| A reserved key in the store | Caches have no copy, and the view needs the answer before any data. |
| Ban the ID | A node forgotten by mistake may hold the only copies of its island's saved writes. |
| Any node that sees it alive takes the mark off | A node whose view lags would undo a forget that came just after the stop. |
| **A count for each node: odd is forgotten, the greater wins, and only the node makes it even** | Chosen. |

Stopping all probes would have been tidier. But two islands could then forget each other and never merge, so gateways
still probe a forgotten node every 10 s. `TestIslandsThatForgetEachOtherStillMerge` has them meet with no seeds.

These options were reasoned about, not measured. A mesh that has forgotten no one sends and saves nothing more.
