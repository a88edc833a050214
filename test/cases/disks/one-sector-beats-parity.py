#!/usr/bin/env python3
"""One bad sector in each keeper's checkpoint must lose nothing, wherever it lies.

Three keepers save 300 keys, and then enough for a checkpoint. They are killed. In each checkpoint one aligned
4 KiB sector is overwritten: that in which the frames end. The control takes the one two before.
"""

import os
import time

from lib.case import SetupError, need, within
from lib.disk import Conn, main


def test(mesh, control):
    nodes = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    need(20, "not all are keepers", lambda: all(n.status().get("role") == "keeper" and n.do("SET", "beds", 12) == "OK" for n in nodes))
    values = {"key%d" % i: os.urandom(50).hex() for i in range(300)}
    conn, end = Conn(nodes[0].port), time.monotonic() + 40
    if set(conn.pipeline([("SET", *pair) for pair in values.items()])) != {"OK"}:
        raise SetupError("a write failed")
    while not all(n.files("checkpoint") for n in nodes):
        conn.pipeline([("SET", "filler", os.urandom(15000))] * 16)
        if time.monotonic() > end:
            raise SetupError("no checkpoint")
    time.sleep(1)
    for node in nodes:
        node.stop()
    for node in nodes:
        path = node.files("checkpoint")[-1]
        size = os.path.getsize(path)
        with open(path, "r+b") as file:
            gap = file.read().find(bytes(32768))
            frames_end = gap if gap >= 0 else max(size // 2, size - 65536)
            file.seek(((frames_end - 1) // 4096 - 2 * control) * 4096)
            file.write(b"!" * 4096)
    for node in nodes:
        node.start()
    if within(20, lambda: all(n.do("MGET", *values) == list(values.values()) for n in nodes)):
        return False, "all nodes serve all 300 keys"
    return True, "with one bad sector in each checkpoint of %d bytes, GET gives %.60r 20 s after the start" % (size, nodes[0].do("GET", "key0"))


main(test)
