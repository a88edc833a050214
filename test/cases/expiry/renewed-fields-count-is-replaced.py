"""A renewed hash's or sorted set's count loses to the count that the other side began after the expiry.

Promises: A57, A66, A36 (merging.md: "A renewed counter is added to any count that the south has begun since", and "Each field or
member merges as a key does ... increments add up").
Trigger: a count of 100 has a deadline. In a split the north adds 20 and renews the key. It expires in the south, which then adds 5.
A string merges as 125. A field or a score merges as 5, with 120 as a conflict, though no side has set it.
Cause: the south's row counts on in a new era. Sibling.renewal (internal/data/record/renewed_count.go) looks for the renewal among the
sibling's own timers, and a row has none: they are its head's. So addWindows takes the north's count for spent.
In the control the south adds before the deadline.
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
    count(north, 20)
    for key in KEYS:
        north("EXPIRE", key, 900)
    if control:
        count(south, 5)
    need(15, "the keys did not expire", lambda: south("EXISTS", *KEYS) == 0)
    if not control:
        count(south, 5)
    mesh.heal()
    totals = totals_of(south)
    return totals != ("125",) * 3, f"a string, a field and a score of 120 and 5 merged as {totals}"


judge(test)
