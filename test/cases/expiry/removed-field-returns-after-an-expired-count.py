"""A removed field's old value returns in a merge, if the remover's next count there has expired and a further one has begun.

Trigger: a field holds 100. In a split the north adds 1. The south removes the field, counts in it until that expires, and adds 5.
The removal beats the north's increment, so the field must be 5, and 101 a conflict. In the control nothing expires.
"""

from lib.byhand import World, judge
from lib.case import sleep
from lib.islands import Islands


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    north("HSET", "meals", "hall", 100)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    north("HINCRBY", "meals", "hall", 1)
    south("HDEL", "meals", "hall")
    if not control:
        south("HINCRBY", "meals", "hall", 20)
        south("PEXPIRE", "meals", 300)
        sleep(4)
    south("HINCRBY", "meals", "hall", 5)
    north("HINCRBY", "meals", "hall", 0)
    mesh.heal()
    total, listed = north("HGET", "meals", "hall"), [c["value"] for c in north.conflicts("meals")]
    return total != "5" or "101" not in listed, f"the field is {total}, with the conflicts {listed}"


judge(test)
