"""While a site is away, a listed conflict gets another version with each DEL of its key. So it cannot be restored, or returns once dismissed.

Promises: A48, A49, A50. A fix caused it; 0.4.0 holds.
Trigger: a field that was counted from nothing loses to the other side's DEL of its hash, and a third site stays away.
Cause: such a row is now listed from the store until no node is away (Tidier.Expect), and Head.eraOfLost
(internal/data/record/row.go) makes its version from the head's deleted records, which grow.
In the control the third site returns too.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "nse")
    north, south = mesh.app("n"), mesh.app("s")
    keys = ["restored", "dismissed"]
    for key in keys:
        north("HSET", key, "ward", 1)
    mesh.heal()
    mesh.arrange("n", "s", "e")
    for key in keys:
        north("HINCRBY", key, "visits", 5)
        south("DEL", key)
    mesh.arrange(*(["nse"] if control else ["ns", "e"]))
    sleep(3)
    version = {key: north.conflicts(key)[0]["version"] for key in keys}

    mesh.arrange("n", "s", "e")
    north("ATOLL.DISMISS", "dismissed", version["dismissed"])
    for key in keys:
        south("HSET", key, "ward", 2)
        south("DEL", key)
    restored = south("ATOLL.RESTORE", "restored", version["restored"])
    south("HINCRBY", "dismissed", "visits", 1)
    mesh.heal()
    left = [conflict["value"] for conflict in north.conflicts("dismissed")]
    return restored != 1 or "5" in left, f"restoring the listed version gave {restored}; after its dismissal the other key lists {left}"


judge(test)
