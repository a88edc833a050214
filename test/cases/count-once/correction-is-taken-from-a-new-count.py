"""A resent increment is taken back from a count that never had it, which so goes below zero.

Promises: A28 (an ID counts once after the merge), A36, A59.
Trigger: the mesh has freed deleted keys, as any does in time. A counter has expired once and begun again. In a split it expires in
one island, which then counts 20. The two other islands each run one ATOLL.ONCE INCRBY of 1000 on the old count. After the merge
the old count is rightly a conflict of 1001, but the value is -980. A hash's field needs no earlier expiry.
Cause: base.hasAbsorbed (internal/data/record/twins.go) takes any twin for absorbed that ran after the winner's era began, on a base
other than the first era. So Sibling.carries says that the new count has both runs, and one is taken from it.
In the control only one island runs the ID.
"""

from lib.islands import Islands, info
from lib.byhand import World, judge
from lib.case import need, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    sleep(3)  # The feature level rises.
    a("HINCRBY", "meals", "hall", 1)
    a.conn.pipeline([("SET", f"login:{i}", 1, "PX", 1) for i in range(1500)])
    sleep(2)
    need(60, "no key was freed", lambda: all(int(info(node)["tombstones"]) < 100 for node in mesh.nodes))
    a("ATOLL.EXEC", 3, "INCRBY", "calls", 7, 3, "PEXPIRE", "calls", 100)
    sleep(1)
    a("INCRBY", "calls", 1)
    mesh.arrange("abc")
    mesh.arrange("a", "b", "c")
    a("ATOLL.EXEC", 3, "PEXPIRE", "calls", 100, 3, "PEXPIRE", "meals", 100)
    sleep(1)
    for app, count, once in [(a, 20, False), (b, 1000, True)] + [(c, 1000, True)] * (not control):
        for command in ("INCRBY", "calls", count), ("HINCRBY", "meals", "hall", count):
            app(*["ATOLL.ONCE", command[1]] * once, *command)
    mesh.heal()
    sleep(5)
    totals = a("GET", "calls"), a("HGET", "meals", "hall")
    return not set(totals) <= {"20", "1020", "1021"}, f"increments of 1, 20 and 1000 left a string and a field of {totals}"


judge(test)
