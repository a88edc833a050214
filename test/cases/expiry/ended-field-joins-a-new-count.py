"""A field's or a score's expired count is added to the new one, though no site renewed it.

Promises: A59, A56.
Trigger: a count of 100 has no deadline. In a split the south gives it one, lets it expire, and counts 5. The north then adds 3.
A string merges as 5, with 103 in its history. A field and a score merge as 108.
Cause: the north's head still has the old records, so beside the new collection they are live, and their dormant tallies wake.
See Head.wakes, in internal/data/record/dormant.go.
In the control the north adds nothing.
"""

from _counts import KEYS, count, totals_of
from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import need, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    sleep(3)  # The feature level rises.
    count(north, 100)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    for key in KEYS:
        south("EXPIRE", key, 1)
    need(15, "the keys did not expire", lambda: south("EXISTS", *KEYS) == 0)
    count(south, 5)
    sleep(2)
    if not control:
        count(north, 3)
    mesh.heal()
    totals = totals_of(south)
    listed = [[c["value"] for c in south.conflicts(key)] for key in KEYS]
    return totals != ("5",) * 3, f"a string, a field and a score merged as {totals}, with the conflicts {listed}"


judge(test)
