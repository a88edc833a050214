"""An island of a keeper with a damaged log, and two sound ones that never had the lost writes."""

import os
import signal
import time

from lib.case import SetupError, need
from lib.disk import Conn, Mesh, Node


def start_damaged(mesh: Mesh, control: bool) -> tuple[Node, Node, Node]:
    """Gives a, c and d, which all had 12 in beds. The control leaves a's log alone."""
    a, b, c, d = nodes = [mesh.add(name, ram) for name, ram in zip("abcd", (16, 12, 8, 4))]
    mesh.found(a)
    for node in nodes:
        node.start()
    need(20, "no first write", lambda: a.do("SET", "beds", 12) == "OK")
    need(30, "not all are keepers", lambda: all(n.status().get("role") == "keeper" and n.do("GET", "beds") == "12" for n in nodes))
    time.sleep(1)
    c.stop(signal.SIGTERM), d.stop(signal.SIGTERM)
    conn, i, end = Conn(a.port), 0, time.monotonic() + 60
    while not a.files("checkpoint"):
        conn.pipeline([("SET", "k%d" % (i + j), os.urandom(8000)) for j in range(10)])
        i += 10
        if time.monotonic() > end:
            raise SetupError("no checkpoint")
    time.sleep(1)
    a.stop(), b.stop()
    if not control:
        with open(a.files("log")[0], "r+b") as log:
            log.seek(400 << 10)
            log.write(bytes(512))
    for node in (a, c, d):
        node.start()
    return a, c, d
