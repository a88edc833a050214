"""A count that has lost to the removal of its field is listed a second time once its key gets another type.

Promises: A35, A39, A49. A fix caused it; 0.4.0 holds.
Trigger: one side counts a field from nothing, and the other removes that field, so that the hash is gone.
A third site's set has lost to it, so the key has a history. An app then makes a set there.
Cause: the new head hides the row, so Head.Lost gives the count an era (eraOfLost in internal/data/record/row.go), and so another version.
keepLost (internal/storage/store/orphans.go) also keeps the loser as it was.
In the control the app makes a hash.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "nse")
    north, south, east = map(mesh.app, "nse")
    keys = ["listed", "dismissed"]
    sleep(3)  # for the feature level to rise
    mesh.arrange("n", "s", "e")
    for key in keys:
        south("SADD", key, "old")
        north("HINCRBY", key, "visits", 2)
        north("HDEL", key, "visits")
        east("HINCRBY", key, "visits", 4)
    mesh.arrange("ns", "e")
    sleep(1)
    mesh.heal()
    before = north.conflicts("listed")
    for conflict in north.conflicts("dismissed"):
        north("ATOLL.DISMISS", "dismissed", conflict["version"])
    for key in keys:
        north(*(["HSET", key, "ward", 1] if control else ["SADD", key, "ward"]))
    sleep(2)
    after, left = north.conflicts("listed"), north.conflicts("dismissed")
    return after != before or bool(left), f"{len(before)} conflicts became {len(after)}, unchanged: {after == before}; the dismissed key lists {len(left)}"


judge(test)
