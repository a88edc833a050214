"""Counts of a member that both sides begin after the same expiry do not add up.

Promises: A59 (merging.md: "If both count on a key after it has expired, their new counts add up"), A66.
Trigger: a hash or a sorted set gets its deadline before a split. In the split the north counts on a new member. The key expires on
both sides, and both then count on that member from nothing. 20 and 5 merge as 20, with 5 as a conflict.
Cause: the north's Head.Tidy (internal/data/record/row.go) ends its expired row, so Floor.baseFor (blank.go) counts on in a new era.
The south never had the row, and counts on the first. base.compare (sibling.go) lets the greater era win as a SET would.
In the control the north's first count is of another member.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import need


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    north("ATOLL.EXEC", 4, "HINCRBY", "meals", "hall", 1, 3, "EXPIRE", "meals", 12)
    north("ATOLL.EXEC", 4, "ZINCRBY", "calls", 1, "hall", 3, "EXPIRE", "calls", 12)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    first = "school" if control else "pier"
    north("HINCRBY", "meals", first, 1000)
    north("ZINCRBY", "calls", 1000, first)
    need(15, "the keys did not expire", lambda: north("EXISTS", "meals", "calls") == south("EXISTS", "meals", "calls") == 0)
    for app, count in (north, 20), (south, 5):
        app("HINCRBY", "meals", "pier", count)
        app("ZINCRBY", "calls", count, "pier")
    mesh.heal()
    totals = south("HGET", "meals", "pier"), south("ZSCORE", "calls", "pier")
    return totals != ("25", "25"), f"20 and 5 merged as {totals}"


judge(test)
