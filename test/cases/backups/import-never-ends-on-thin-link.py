#!/usr/bin/env python3
"""An import can be run again to finish, and a full link refuses with TRYAGAIN and keeps its rate.

Usage: python3 FILE ATOLL_BINARY [--control]. The control gives --rate 300.
"""

import os
import time

from lib import relayed
from lib.lanes import Measured, thin

NODES = {"a": ["hq", 16], "b": ["hq", 15], "c": ["north", 8], "d": ["north", 7]}
KEYS, MBIT = 6000, 0.5


plain_bound = relayed.bound
relayed.bound = lambda kind: Measured(fileno=plain_bound(kind).detach())


def test(mesh, control):
    mesh.up()
    mesh.delay = thin(lambda a, b: NODES[a][0] != NODES[b][0] and (NODES[a][0], MBIT))
    time.sleep(2)
    path = os.path.join(mesh.dir, "stock.csv")
    with open(path, "w") as file:
        file.write("key,value\n" + "".join("stock:%d,x%s\n" % (i, os.urandom(40).hex()) for i in range(KEYS)))
    for _ in range(3):
        began = time.monotonic()
        done = mesh.cli("c", "import", path, *(["--rate", "300"] if control else []))
        print("exit %d after %.0f s: %s" % (done.returncode, time.monotonic() - began, (done.stdout + done.stderr).strip()))
        if done.returncode == 0:
            break
        time.sleep(3)
    return done.returncode != 0, "the last of up to three runs exits with %d; the host has %d keys of %d" % (done.returncode, mesh.must("a", "DBSIZE"), KEYS)


relayed.run_threaded(NODES, test)
