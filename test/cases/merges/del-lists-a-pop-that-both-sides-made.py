"""A DEL in one settled island makes a conflict out of an item that both sides had popped in an earlier split.

Promise: the history has the writes that lost a merge (docs/conflicts.md; B15). Writes in one island make no conflict.

Steps, on two sites of two keepers:
1. A list has two items. Split, and both sides pop the first. Heal, and wait 12 s. There is no conflict.
2. DEL the key, make it a hash, and DEL it again.

Seen: after the last DEL, every node lists a removal of the old list's item, with the time of the split.
bin/atoll-0.6.0 has the bug too. With --control only one side pops.

Cause, a guess: the row keeps both pops' tombs. Once the head has had another type and is deleted, the lesser tomb passes for a loser.
"""

from lib.case import SetupError, run, sleep
from lib.up import Sites, radio, site


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 48, 24)], [radio("ab")]) as mesh:
        a, b = mesh.client("a-0"), mesh.client("b-0")
        a.insist("RPUSH", "jobs", "one", "two")
        sleep(2)
        mesh.split("b")
        mesh.agree("a-0", "a-1")
        mesh.agree("b-0", "b-1")
        for app in [b] if control else [b, a]:
            app.insist("LPOP", "jobs")
            sleep(1)
        mesh.fault("heal")
        mesh.agree()
        sleep(12)
        if a.insist("ATOLL.CONFLICTS", "jobs"):
            raise SetupError("the merge made a conflict")
        a.insist("DEL", "jobs")
        a.insist("HSET", "jobs", "state", "closed")
        sleep(4)
        a.insist("DEL", "jobs")
        sleep(4)
        listed = b.insist("ATOLL.CONFLICTS", "jobs")
        return bool(listed), f"the key has {len(listed)} conflicts: {[entry[:6] for entry in listed]}"


run(test)
