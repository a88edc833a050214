"""While one node of the mesh still runs 0.4.0, a delayed command of a closed connection erases its app's next saved write, with no conflict.

Promises: A7, B5. A fix caused it; a mesh of 0.4.0 alone keeps the later writes.
Trigger: MSET a 1 b 2 is held up by lost packets. The app closes, and saves SET b later on a new connection. So with SET, then INCRBY.
Cause: beneathRivals (internal/api/server/beneath.go) runs it last at any feature level, but spared keeps nothing below level 2.
In the control no packet is lost.
"""


from _held import overtake
from lib.byhand import World, judge
from lib.releases import release, upgrade
from lib.twosites import losers


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc", "--beacons=false", binary=release("0.4.0"))
    upgrade(world, nodes[:2])
    overtake(nodes[0], ["MSET a 1 b 2"], "SET b later", control)
    overtake(nodes[0], ["SET n 100"], "INCRBY n 7", control)
    b, n = ([nodes[0].ask("GET", key), *losers(nodes[0], key)] for key in "bn")
    return "later" not in b or not {"107", "7"} & set(n), f"values and conflicts: b {b} (later was saved last), n {n} (7 was added last)"


judge(test)
