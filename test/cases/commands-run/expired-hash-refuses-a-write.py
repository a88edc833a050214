"""An expired key is missing, so a small write to it succeeds and is no conflict.

While a node is off, a hash of 4.5 MB expires. An HSET of its 500 fields, with a byte for each, then gets "ERR too much old data"
every time. A write over an expired field of 64 KiB lists a conflict. The control leaves the node on.

Cause: shelve (island/order/shelves.go) archives what it cannot shelve, and that counts towards a command's limit of old data.
"""

import os

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16)]) as mesh:
        app = mesh.client("a-0")
        sleep(4)
        if not CONTROL:
            mesh.fault("kill", node="a-2")
        sleep(4)
        app.insist("HSET", "one", "f", "x" * 65536)
        for i in range(500):
            app.insist("HSET", "many", i, os.urandom(4500).hex())
        for key in "one", "many":
            app.insist("PEXPIRE", key, 100)
        sleep(0.5)
        app.insist("HSET", "one", "f", "v")
        reply = app("HSET", "many", *[word for i in range(500) for word in (i, "v")])
        conflicts = app.map("ATOLL.GET", "one")["conflicts"]
        return reply != 500 or conflicts > 0, f"the HSET gave {str(reply)[:40]}, and the other key has {conflicts} conflicts"


conclude(test)
