"""Members that have expired come back at a merge with no deadline, though nobody renewed their key.

Promises: A56 (guarantees.md: a value "comes back at a merge if another island renewed it"), A58.
Trigger: a set or a hash has once been emptied by SREM or HDEL. In a later split the north makes it again with a deadline, which
passes. Only then does the south add a member to the missing key. After the merge the north's member is back. A lock that is kept
in a hash so gets its expired holder back.
Cause: State.WithRows (internal/data/record/head.go) keeps the live records of an emptied head in the next one. They expire with the
north's collection, so extent.keptBy (revival.go) takes the south's new head for a renewal, and revived brings back all that expired.
In the control the keys were emptied by DEL.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import need


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    north("SADD", "on-duty", "first")
    north("HSET", "holders", "first", 1)
    for command in [("DEL", "on-duty", "holders")] if control else [("SREM", "on-duty", "first"), ("HDEL", "holders", "first")]:
        north(*command)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    north("ATOLL.EXEC", 3, "SADD", "on-duty", "expired", 3, "EXPIRE", "on-duty", 1)
    north("ATOLL.EXEC", 4, "HSET", "holders", "expired", 1, 3, "EXPIRE", "holders", 1)
    need(5, "the keys did not expire", lambda: north("EXISTS", "on-duty", "holders") == 0)
    south("SADD", "on-duty", "new")
    south("HSET", "holders", "new", 1)
    mesh.heal()
    members = south("SMEMBERS", "on-duty"), south("HKEYS", "holders")
    return members != (["new"], ["new"]), f"the set and the hash have {members}, and the set's TTL is {south('TTL', 'on-duty')}"


judge(test)
