"""A renewed count lacks the other side's increments from before it expired there, once that side has begun a new count.

Promises: A57, A36, B5.
Trigger: a count of 100 has a deadline. In a split the north renews it. The south adds 3, lets it expire, and adds 5.
A string merged as 105, and no conflict had the 3.
Cause: the new count replaced the marker that had the south's tallies. See internal/data/record/dormant.go.
In the control the south adds both before the deadline.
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
    for key in KEYS:
        north("EXPIRE", key, 12)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    count(south, 3)
    for key in KEYS:
        north("EXPIRE", key, 900)
    if control:
        count(south, 5)
    need(15, "the keys did not expire", lambda: south("EXISTS", *KEYS) == 0)
    if not control:
        count(south, 5)
    mesh.heal()
    totals = totals_of(south)
    return totals != ("108",) * 3, f"a string, a field and a score of 100, 3 and 5 merged as {totals}"


judge(test)
