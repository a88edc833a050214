"""The same writes on three islands end as a permanent hash or as no key, by the order in which the islands meet.

Promises: B14, A34, A59. 0.4.0 has it too, but since a fix the whole expired hash returns, and not just one field.
Trigger: in a split of three, one site sets a field. Another then gives the hash a deadline, which passes. The third then
sets a field. Nobody renews it. Two keys get those writes, with the two editors swapped. Sites a and b meet first.
Cause: after a write past the deadline, the first merge logs an early end (endHead in internal/data/record/revival.go),
in a new era. The last site's head then no longer folds with it, and passes for a renewal.
In the control both fields are set before the deadline.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    sleep(3)  # for the feature level to rise
    roles = {"one": (b, c), "two": (c, b)}
    for key in roles:
        a("HSET", key, "beds", 40)
    mesh.arrange("abc")
    mesh.arrange("a", "b", "c")
    for key, (early, late) in roles.items():
        early("HSET", key, "tents", 2)
        if control:
            late("HSET", key, "crew", 5)
        a("PEXPIRE", key, 100)
        sleep(1)
        a("EXISTS", key)
        if not control:
            late("HSET", key, "crew", 5)
    mesh.arrange("ab", "c")
    sleep(3)
    mesh.heal()
    one, two = (a("HGETALL", key) for key in roles)
    return one != two, f"expected two equal hashes; got {one} and {two}"


judge(test)
