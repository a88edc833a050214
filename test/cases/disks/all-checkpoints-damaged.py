#!/usr/bin/env python3
"""One bad sector in each keeper's checkpoint and history must lose nothing.

Three keepers save 300 keys and a conflict, and then enough for a checkpoint. They are killed.
512 bytes of each checkpoint are overwritten, and one byte of each history file.
The control damages only two of the three.
"""

import os
import time

from lib.case import SetupError, need, within
from lib.disk import Conn, main


def overwrite(path, share, data):
    with open(path, "r+b") as file:
        file.seek(int(os.path.getsize(path) * share))
        file.write(data)


def test(mesh, control):
    nodes = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    need(20, "not all are keepers", lambda: all(n.status().get("role") == "keeper" and n.do("SET", "beds", 12) == "OK" for n in nodes))
    values = {"key%d" % i: os.urandom(1000).hex() for i in range(300)}
    conn, end = Conn(nodes[0].port), time.monotonic() + 60
    if set(conn.pipeline([("SET", *pair) for pair in values.items()])) != {"OK"}:
        raise SetupError("a write failed")
    conn.do("ATOLL.REPLACE", "beds", 13)
    conflicts = conn.do("ATOLL.CONFLICTS", "beds")
    if not isinstance(conflicts, list):
        raise SetupError(conflicts)
    while not all(n.files("checkpoint") and n.files("history") for n in nodes):
        conn.pipeline([("SET", "filler", os.urandom(60000))] * 4)
        if time.monotonic() > end:
            raise SetupError("no checkpoint")
    time.sleep(1)
    for node in nodes:
        node.stop()
    for i, node in enumerate(nodes[:2] if control else nodes):
        overwrite(node.files("checkpoint")[-1], 0.2 + 0.2 * i, b"!" * 512)
        overwrite(node.files("history")[-1], 0.6 + 0.1 * i, b"!")
    for node in nodes:
        node.start()
    if within(35, lambda: all(n.do("MGET", *values) == list(values.values()) and n.do("ATOLL.CONFLICTS", "beds") == conflicts for n in nodes)):
        return False, "all nodes serve all 300 keys and the conflict"
    return True, "35 s after the start GET gives %.80r" % nodes[0].do("GET", "key0")


main(test)
