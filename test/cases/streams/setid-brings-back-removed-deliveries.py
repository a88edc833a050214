"""An XGROUP SETID in a split brings back the pending entries and consumers that the other side removed later, even if it loses.

Promise: streams.md (of CREATE, SETID and DESTROY "the later wins"; DELCONSUMER spares only what the other side has claimed).
Trigger: a job is pending in each of two streams. In a split the south runs SETID $ on both. Later the north destroys one group
and makes it anew at $, and deletes the consumer of the other. After the merge both jobs are pending again, and are handed out.
A fix caused it: 0.4.0 has none pending.
Cause: prepareMove (internal/data/stream/groups.go) writes every delivery and consumer again, and such a write passes for a claim.
In the control the south does nothing.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep

STREAMS = "reset", "dismissed"


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    sleep(3)  # for the feature level to rise
    for key in STREAMS:
        north("XADD", key, "*", "what", "cancelled")
        north("XGROUP", "CREATE", key, "g", 0)
        north("XREADGROUP", "GROUP", "g", "old", "STREAMS", key, ">")
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    for key in () if control else STREAMS:
        south("XGROUP", "SETID", key, "g", "$")
    sleep(2)
    north("XGROUP", "DESTROY", "reset", "g")
    north("XGROUP", "CREATE", "reset", "g", "$")
    north("XGROUP", "DELCONSUMER", "dismissed", "g", "old")
    mesh.heal()
    claimed = {key: north("XAUTOCLAIM", key, "g", "new", 0, 0)[1] for key in STREAMS}
    return any(claimed.values()), f"expected nothing to claim; got {claimed}"


judge(test)
