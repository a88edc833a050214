"""A renewed collection loses a member's value to a write that never saw it, and no conflict lists it.

Promises: B5, B15, A57, A66 (merging.md: "A renewed collection comes back whole", and "Each field or member merges as a key does").
Trigger: one split. The south renews a hash, a sorted set and a set. In the north they expire, and an app then writes a member of
the same name, which it finds missing. A count of 100 and an increment of 5 merge as 5, a best score of 100 and ZADD GT 3 as 3, and
a member goes with the DEL of the north's new set. The history has none of them. A string in the same story lists its 100.
Cause: runOnHidden (internal/island/order/hidden_rows.go) lets a write replace a hidden row that its head Awaits, and Head.Lost
(internal/data/record/row.go) lists no expired row. The join then takes the new write for one that had seen the old.
In the control the north writes other members.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import need

KEYS = "litres", "scores", "crew"


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    north("HSET", "litres", "ana", 100)
    north("ZADD", "scores", 100, "ana")
    north("SADD", "crew", "ana", "bo")
    for key in KEYS:
        north("EXPIRE", key, 12)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    need(0, "a key expired before its renewal", lambda: all(south("EXPIRE", key, 1000) for key in KEYS))
    need(15, "the keys did not expire", lambda: north("EXISTS", *KEYS) == 0)
    member = "cy" if control else "ana"
    north("HINCRBY", "litres", member, 5)
    north("ZADD", "scores", "GT", 3, member)
    north("SADD", "crew", member)
    north("DEL", "crew")
    mesh.heal()
    values = south("HGET", "litres", "ana"), south("ZSCORE", "scores", "ana"), south("SISMEMBER", "crew", "ana")
    lost = [key for key, value in zip(KEYS, values) if value not in ("100", "105", 1) and not south.conflicts(key)]
    return bool(lost), f"ana's count of 100, score of 100 and membership merged as {values}; lost with no conflict: {lost}"


judge(test)
