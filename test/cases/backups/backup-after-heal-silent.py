#!/usr/bin/env python3
"""A backup has every value of its island, or warns.

Usage: python3 FILE ATOLL_BINARY [--control]. The control takes the backup 5 s after the heal.
"""

import os
import subprocess
import time

from lib.case import SetupError
from lib.relayed import run_threaded

NODES = {"a": ["hq", 16], "b": ["hq", 15], "c": ["north", 8], "d": ["north", 7]}


def test(mesh, control):
    mesh.up()
    mesh.must("a", "SET", "first", "1")
    mesh.split("cd")
    time.sleep(3)
    mesh.settle("cd")
    for first in range(0, 5000, 500):
        mesh.must("c", "MSET", *[w for i in range(first, first + 500) for w in ("stock:%d" % i, os.urandom(20).hex())])
    time.sleep(6)
    path = os.path.join(mesh.dir, "all.bak")
    mesh.split()
    # A careful script: it tries until it gets a backup with no warning.
    time.sleep(5 if control else 0)
    for _ in range(300):
        done = mesh.cli("b", "backup", path, "--force")
        if done.returncode == 0 and "warning" not in done.stderr:
            break
    else:
        raise SetupError("no backup without a warning: " + done.stderr)
    holds = subprocess.run([mesh.binary, "restore", path, "--dry-run"], capture_output=True, text=True).stdout.strip()
    time.sleep(5)
    if mesh.must("b", "DBSIZE") != 5001:
        raise SetupError("the mesh does not have the 5001 keys")
    return "5001 keys" not in holds, "5001 keys were saved over 6 s before; the backup exits with 0 and says only %r" % done.stderr.strip()


run_threaded(NODES, test)
