"""A member's removal that lost a merge is listed as a conflict, and vanishes when its collection expires or a third site deletes it.

Promise: "later writes to the key, even DEL, leave its history alone" (docs/conflicts.md), and a listed loser stays; B15, A48, A105.

Steps, on three sites of two keepers, for a hash, a sorted set and a list, twice each:
1. Split three ways. Site a removes a member. Site b then writes it.
2. Site b meets c, and then a. There ATOLL.CONFLICTS lists the removal, with a nil value.
3. Site a gives one key of each type a deadline, which passes. Site c, still apart, deletes the other. Heal.

Seen: all six histories are empty, on every node and for good. A loser with a value stays after such an expiry, and so does a
string's lost DEL. The parcels are small, so it is not listed-conflict-vanishes-at-a-larger-merge. Random runs met it in 4 of 7.
With --control site a sends DEL for all six keys in step 3.

Cause, from the code: the loser is not archived yet, and the row's conflicts follow from Head.Shown (record/row_fate.go), in which a
tomb loses only to a cell that is still a rival. Once the winner is dormant, or removed by a DEL that did not hold the tomb
(lostUnder), the tomb stands alone. No orphan is kept of it.
"""

from lib.case import SetupError, run, sleep
from lib.up import Sites, radio, site

# Makes it, removes the member, and writes that member.
TYPES = dict(
    hash=(("HSET", "m", 1, "other", 1), ("HDEL", "m"), ("HSET", "m", 2)),
    zset=(("ZADD", 1, "m", 1, "other"), ("ZREM", "m"), ("ZADD", 2, "m")),
    list=(("RPUSH", "m", "other"), ("LPOP",), ("LSET", 0, "new")),
)
KEYS = [f"{kind}:{end}" for kind in TYPES for end in ("expires", "deleted")]


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 48, 24), site("c", 40, 20)], [radio(pair) for pair in ("ab", "ac", "bc")]) as mesh:
        a, b, c = (mesh.client(name + "-0") for name in "abc")

        def islands(*sides):
            mesh.fault("split", sides=[list(side) for side in sides]) if len(sides) > 1 else mesh.fault("heal")
            for side in sides:
                mesh.agree(*[node for node in mesh.nodes if node[0] in side])
            sleep(4)

        def write(client, step):
            for key in KEYS:
                name, *words = TYPES[key[:4]][step]
                client.insist(name, key, *words)
            sleep(1)

        def unlisted():
            return [key for key in KEYS if not a.insist("ATOLL.CONFLICTS", key)]

        write(a, 0)
        islands("a", "b", "c")
        write(a, 1)
        write(b, 2)
        islands("a", "bc")
        islands("ab", "c")
        if unlisted():
            raise SetupError("a removal was never listed")
        for key in KEYS:
            if control:
                a.insist("DEL", key)
            else:
                a.insist("PEXPIRE", key, 300) if key.endswith("expires") else c.insist("DEL", key)
        islands("abc")
        sleep(8)
        return bool(gone := unlisted()), f"{len(gone)} of 6 listed conflicts have gone: {gone}"


run(test)
