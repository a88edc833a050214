"""A SET over a collection takes its members' lost removals out of the conflict history.

Promise: the loser stays readable in the key's conflict history (brief; B15), until it is dismissed or aged (docs/conflicts.md).

Steps, on two sites of two keepers, with no fault but one split:
1. Split. Site b removes a member of a hash, a set, a sorted set and a list. Site a then writes that member.
2. Heal, and wait 12 s. Each key lists the lost removal.
3. SET each key to a string. A RENAME or COPY of a string over it does the same.

Seen: none of the four lists it, on either site, and a restart does not bring it back. Lost values stay listed.
New: bin/atoll-0.6.0 keeps all four. With --control step 3 is a DEL and then the SET.

Cause, from the code: a cell that only a SET has taken has the fate setOver, and stays in its row. Before, the tidier
dropped it with its rival tomb, which made the tomb an orphan. Now the tomb has no rival that shows, so it is no loser, and nothing
catches it: Spares and Orphaned cover a DEL and an expiry, but not this.
"""

from lib.case import SetupError, run, sleep
from lib.up import Sites, radio, site

# What the key holds, the removal, and the later write.
KEYS = dict(
    patient=(("HSET", "ward", 1, "name", "x"), ("HDEL", "ward"), ("HSET", "ward", 2)),
    crew=(("SADD", "ann", "bo"), ("SREM", "ann"), ("SADD", "ann")),
    ranks=(("ZADD", 1, "ann", 2, "bo"), ("ZREM", "ann"), ("ZADD", 3, "ann")),
    jobs=(("RPUSH", "one", "two"), ("LPOP",), ("LSET", 0, "first")),
)


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 48, 24)], [radio("ab")]) as mesh:
        a, b = mesh.client("a-0"), mesh.client("b-0")

        def write(app, step):
            for key, row in KEYS.items():
                app.insist(row[step][0], key, *row[step][1:])

        write(a, 0)
        sleep(2)
        mesh.split("b")
        mesh.agree("a-0", "a-1")
        mesh.agree("b-0", "b-1")
        write(b, 1)
        sleep(1)
        write(a, 2)
        mesh.fault("heal")
        mesh.agree()
        sleep(12)
        if not all(a.insist("ATOLL.CONFLICTS", key) for key in KEYS):
            raise SetupError("a removal is not listed")
        for key in KEYS:
            if control:
                a.insist("DEL", key)
            a.insist("SET", key, "closed")
        sleep(5)
        gone = [key for key in KEYS if not all(app.insist("ATOLL.CONFLICTS", key) for app in (a, b))]
        return bool(gone), f"{len(gone)} of 4 listed removals have left the history: {gone}"


run(test)
