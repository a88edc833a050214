"""After a merge, the keepers of one site have a stream's group and those of the other do not.

Promises: B13, B14, streams.md ("DESTROY also beats the other side's reads, even later ones"); equal stores give one atoll_fingerprint.
A fix caused it; 0.4.0 holds.
Trigger: a group is made under release 0.4.0. In a split the south
destroys the group, and then the north reads. The fingerprints still differ after restarts.
Cause: Coder.isPlain (internal/data/record/plain.go) does not ask isBase. So a store's cell drops the base of an
amended row that is not dated, and the read passes for a new write of the group.
In the control the group is made after the upgrade.
"""


from lib.islands import Islands, info
from lib.releases import release, upgrade
from lib.byhand import World, judge, settle, split
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    new, world.binary = world.binary, release("0.4.0")
    mesh = Islands(world)
    mesh.app("n")("XADD", "jobs", "*", "what", "fire")
    if not control:
        mesh.app("n")("XGROUP", "CREATE", "jobs", "g", 0)
    world.binary = new
    upgrade(world, mesh.of("n"))
    upgrade(world, mesh.of("s"), joins=mesh.of("n"))
    north, south = mesh.app("n"), mesh.app("s")
    if control:
        north("XGROUP", "CREATE", "jobs", "g", 0)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    south("XGROUP", "DESTROY", "jobs", "g")
    sleep(1)
    north("XREADGROUP", "GROUP", "g", "c", "STREAMS", "jobs", ">")
    split()
    settle(mesh.nodes)
    sleep(5)
    groups = [len(node.ask("XINFO", "GROUPS", "jobs")) for node in mesh.nodes]
    prints = len({info(node)["fingerprint"] for node in mesh.nodes})
    return any(groups) or prints != 1, f"expected no group and one fingerprint; the nodes have {groups} groups and {prints} fingerprints"


judge(test)
