"""One side's earlier XGROUP SETID $ beats the other's later SETID or CREATE, so the group skips entries for good.

Promises: streams.md ("Of two sides' CREATE, SETID and DESTROY of one group, the later wins"), A81. 0.4.0 has it too.
Trigger: a stream has five entries. In a split the north moves a group to the end. Later the south
(1) moves it to the second entry, or (2) creates it at 0, where the north had created it in the split too.
Cause: placeGroup (internal/data/stream/groups.go) begins a round only if the group goes back from this
side's own place, and none for a first CREATE at 0. So the loser's higher marks count.
In the control the north does not move the groups.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    sleep(3)  # for the feature level to rise
    ids = {key: [north("XADD", key, "*", "n", i) for i in range(5)] for key in ("moved", "made")}
    north("XGROUP", "CREATE", "moved", "g", 0)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    north("XGROUP", "CREATE", "made", "g", 0)
    if not control:
        for key in ids:
            north("XGROUP", "SETID", key, "g", "$")
    sleep(2)
    south("XGROUP", "SETID", "moved", "g", ids["moved"][1])
    south("XGROUP", "CREATE", "made", "g", 0)
    mesh.heal()
    replies = [south("XREADGROUP", "GROUP", "g", "c", "STREAMS", key, ">") for key in ids]
    counts = [len(reply[0][1]) if reply else 0 for reply in replies]
    return counts != [3, 5], f"expected the groups to deliver [3, 5] entries; they delivered {counts}"


judge(test)
