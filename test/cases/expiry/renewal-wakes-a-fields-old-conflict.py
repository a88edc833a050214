"""A renewal adds a field's or a score's conflict from an earlier split to its count.

Promises: A59, A36.
Trigger: in one split, a count of 100 expires in the south, which counts 5, while the north adds 3. They merge as 5, with 103 as a conflict.
In a second split the north renews the 5, and the south lets it expire and counts 20. A string merges as 25. A field and a score get the 103 too.
Cause: the first dormant window that comes back wakes, though the north had only listed it. See Head.wakes, in internal/data/record/renewed_head.go.
In the control the north adds nothing in the first split.
"""

from _counts import KEYS, count, totals_of
from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import need, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")

    def count_anew_in_a_split(n: int) -> None:
        mesh.arrange("ns")
        mesh.arrange("n", "s")
        for key in KEYS:
            south("PEXPIRE", key, 300)
        need(15, "the keys did not expire", lambda: south("EXISTS", *KEYS) == 0)
        count(south, n)

    sleep(3)  # The feature level rises.
    count(north, 100)
    count_anew_in_a_split(5)
    sleep(1)
    if not control:
        count(north, 3)
    mesh.heal()
    first = totals_of(south)
    count_anew_in_a_split(20)
    for key in KEYS:
        north("EXPIRE", key, 999)
    mesh.heal()
    totals = totals_of(south)
    listed = [[c["value"] for c in south.conflicts(key)] for key in KEYS]
    return totals != ("25",) * 3, f"a string, a field and a score merged as {first}, then as {totals}, with the conflicts {listed}"


judge(test)
