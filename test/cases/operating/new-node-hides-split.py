#!/usr/bin/env python3
"""A backup warns of absent nodes, and a status describes the island as it is.

Two sites of two. The camp is cut off. One hq node has its disk replaced, as the manual says. Its backup and its status
must then say that nodes are out of reach, as those of its neighbour do. --control restarts it with its folder.
"""

import os
import signal
import time

from lib.case import SetupError
from lib.relayed import run_threaded

NODES = {"hq0": ["hq", 8], "hq1": ["hq", 6], "camp0": ["camp", 4], "camp1": ["camp", 2]}


def test(mesh, control):
    mesh.up()
    mesh.split(["camp0", "camp1"])
    time.sleep(4)
    mesh.must("camp0", "SET", "beds", 35)
    mesh.stop("hq1", signal.SIGTERM)
    if not control:
        mesh.wipe("hq1")
    mesh.start("hq1")
    time.sleep(10)
    mesh.settle(["hq0", "hq1"])
    warns, names = {}, {}
    for n in ("hq0", "hq1"):
        backup = mesh.cli(n, "backup", os.path.join(mesh.dir, n + ".backup"))
        warns[n] = "warning" in (backup.stdout + backup.stderr).lower()
        names[n] = "camp" in mesh.cli(n, "status").stdout
    if not (warns["hq0"] and names["hq0"]):
        raise SetupError("the neighbour does not report the split either")
    said = mesh.cli("hq1", "status").stdout.split("\n")[0]
    return not (warns["hq1"] and names["hq1"]), f"on hq1 the backup {'warns' if warns['hq1'] else 'gives no warning'}, and the status says: {said}"


run_threaded(NODES, test)
