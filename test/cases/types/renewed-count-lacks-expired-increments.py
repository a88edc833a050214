"""A renewed count lacks the other side's increments from before it expired there, once that side has begun a new count.

Promises: A57, A36, B5.
Trigger: a count of 100 has a deadline. In a split the north renews it. The south adds 3, lets it expire, and adds 5.
A string merged as 105, and no conflict had the 3.
Cause: the new count replaced the marker that had the south's tallies. See internal/data/record/dormant.go.
In the control the south adds both before the deadline.
"""

from _islands import App, Islands
from lib.byhand import World, judge
from lib.case import need, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    keys = "total", "meals", "calls"

    def count(app: App, n: int) -> None:
        app("ATOLL.EXEC", 3, "INCRBY", "total", n, 4, "HINCRBY", "meals", "hall", n, 4, "ZINCRBY", "calls", n, "hall")

    sleep(3)  # The feature level rises.
    count(north, 100)
    for key in keys:
        north("EXPIRE", key, 12)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    count(south, 3)
    for key in keys:
        north("EXPIRE", key, 900)
    if control:
        count(south, 5)
    need(15, "the keys did not expire", lambda: south("EXISTS", *keys) == 0)
    if not control:
        count(south, 5)
    mesh.heal()
    totals = south("GET", "total"), south("HGET", "meals", "hall"), south("ZSCORE", "calls", "hall")
    return totals != ("108",) * 3, f"a string, a field and a score of 100, 3 and 5 merged as {totals}"


judge(test)
