"""Large fields that one side renews are conflicts after the merge, if the other wrote over them after their expiry.

A hash of 40 fields of 64 KiB is renewed in the south. In the north it expires, one HSET writes every field, and the nodes restart.
In the control nobody renews it, and there is no conflict.
"""

import os

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import need, sleep
from lib.resp import as_map

FIELDS = 40


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    for field in range(FIELDS):
        north("HSET", "k", field, os.urandom(32768).hex())
    north("EXPIRE", "k", 12)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    need(0, "the key expired before its renewal", lambda: control or south("EXPIRE", "k", 1000))
    need(15, "the key did not expire", lambda: north("EXISTS", "k") == 0)
    added = north.ask("HSET", "k", *[word for field in range(FIELDS) for word in (field, "v")])
    for node in mesh.of("n"):
        node.stop()
    for node in mesh.of("n"):
        node.start()
    sleep(2)
    mesh.heal()
    sleep(3)
    conflicts = as_map(south("ATOLL.GET", "k"))["conflicts"]
    return added != FIELDS or conflicts != (0 if control else FIELDS), f"the HSET gave {str(added)[:40]}, and left {conflicts} conflicts"


judge(test)
