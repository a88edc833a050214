"""A new count with no deadline is lost, with no conflict, to a third site's deadline for the count before it.

Promises: A59, B5, B15.
Trigger: a count of 100, and three sites apart. Site a lets it expire, and counts 5 anew. Site c gives it a later deadline, and it expires there too.
Site b, which knows of neither deadline, adds 3. After the merge the key is missing, and nothing lists the 5.
Cause: site b's write keeps the old era from counting as ended, so site c's timer passes for a renewal although it has run out.
The new count takes that deadline. See addWindows, in internal/data/record/windows.go.
In the control site b adds nothing.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import need, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    sleep(3)  # The feature level rises.
    a("INCRBY", "total", 100)
    mesh.arrange("abc")
    mesh.arrange("a", "b", "c")
    if not control:
        b("INCRBY", "total", 3)
    a("EXPIRE", "total", 1)
    c("EXPIRE", "total", 5)
    need(15, "the key did not expire at site a", lambda: a("EXISTS", "total") == 0)
    a("INCRBY", "total", 5)
    need(15, "the key did not expire at site c", lambda: c("EXISTS", "total") == 0)
    mesh.heal()
    total, listed = a("GET", "total"), [conflict["value"] for conflict in a.conflicts("total")]
    return total != "5", f"a new count of 5 with no deadline merged as {total}, with the conflicts {listed}"


judge(test)
