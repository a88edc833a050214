"""An edit escapes the DEL of its hash, and leaves half of the record, if a third site had begun that hash apart.

Trigger: the north and the south begin a hash. The west later begins it alone, with a field that they then set too.
The west joins the south, where its value becomes a conflict. The north deletes the hash, and the south edits another field.
In the control the west writes nothing.
"""

from lib.byhand import World, judge
from lib.case import sleep
from lib.islands import Islands


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "nsw")
    north, south, west = map(mesh.app, "nsw")
    mesh.arrange("ns", "w")
    north("HSET", "ward", "beds", 10, "floor", 2)
    sleep(0.1)
    if not control:
        west("HSET", "ward", "name", "old")
    sleep(0.1)
    north("HSET", "ward", "name", "east")
    mesh.arrange("ns", "w")
    mesh.arrange("n", "sw")
    north("DEL", "ward")
    south("HINCRBY", "ward", "beds", 1)
    mesh.heal()
    left = north("HGETALL", "ward")
    return ("beds" in left) != ("floor" in left), f"the deleted hash is {left}"


judge(test)
