#!/usr/bin/env python3
"""A restored conflict stays listed until it is restored, dismissed or aged out.

Usage: python3 FILE ATOLL_BINARY [--control]. In the control the new mesh's app writes with SET, and not INCRBY.
"""

import os
import time

from lib.case import SetupError
from lib.relayed import run_threaded

NODES = {"a": ["hq", 16], "b": ["hq", 15], "c": ["north", 8], "d": ["north", 7]}


def test(mesh, control):
    def losers(key):
        return sorted(str(entry["value"]) for entry in mesh.losers("a", key))

    def split():
        mesh.split("cd")
        time.sleep(3)
        mesh.settle("ab"), mesh.settle("cd")

    def heal():
        mesh.split()
        mesh.settle()
        time.sleep(3)

    # North counts two new keys up to 700, and loses to a count at hq.
    mesh.up()
    split()
    for key in ("meals", "water"):
        mesh.must("c", "INCRBY", key, 700)
        mesh.must("a", "SET", key, 50)
    heal()
    path = os.path.join(mesh.dir, "all.bak")
    if losers("meals") != ["700"] or losers("water") != ["700"] or mesh.cli("a", "backup", path).returncode:
        raise SetupError("no backup with the two losers")

    # All disks are lost, and a new mesh is founded.
    for n in NODES:
        mesh.stop(n)
        mesh.wipe(n)
    mesh.up()
    write = "SET" if control else "INCRBY"
    mesh.must("a", write, "meals", 1)  # an app is back before the restore
    split()
    mesh.must("c", write, "water", 1)  # so is one at a site that has dropped off
    time.sleep(0.1)
    done = mesh.cli("a", "restore", path, "--overwrite")
    if done.returncode:
        raise SetupError("the restore failed: " + done.stderr)
    print(done.stdout.strip())
    restored = losers("water")
    heal()
    meals, water = losers("meals"), losers("water")
    line = "each key should list 1 and 700; meals lists %s; water listed %s after the restore, and %s after the heal" % (meals, restored, water)
    return "700" not in meals or "700" not in water, line


run_threaded(NODES, test)
