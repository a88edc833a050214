#!/usr/bin/env python3
"""After forget --lost, keys that rest on a lost write are refused in MGET, and fail backups, whenever any other node is off.

A cache brings half of an MSET to the camp. HQ is then lost for good and written off, and MGET and backups work again.
Then that cache is stopped. With --control it had read nothing before it moved.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import signal
import time

from lib.case import SetupError
from lib.relayed import ThreadedMesh, run_threaded
from lib.resp import Refusal

HQ, CAMP = ["hq0", "hq1"], ["camp0", "camp1"]
NODES = {"hq0": ["hq", 32], "hq1": ["hq", 16], "camp0": ["camp", 6], "camp1": ["camp", 6], "rover": ["hq", 2, "--role", "cache"]}


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    mesh.up()
    mesh.must("hq0", "MSET", "beds", 1, "cots", 1, "other", 1)
    time.sleep(1)
    mesh.split(CAMP)
    time.sleep(4)
    mesh.must("hq0", "MSET", "beds", 2, "cots", 2)
    while not control and mesh.must("rover", "GET", "beds") != "2":
        time.sleep(0.02)
    mesh.split(HQ)
    time.sleep(10)
    for n in HQ:
        mesh.stop(n)
    if mesh.cli("camp0", "forget", "--lost", *HQ).returncode:
        raise SetupError("forget failed")
    time.sleep(4)
    mesh.must("camp0", "INCR", "beds")
    before = mesh.must("camp0", "MGET", "beds", "other")
    if mesh.cli("camp0", "backup", f"{mesh.dir}/first").returncode:
        raise SetupError("the first backup failed")
    mesh.stop("rover", signal.SIGTERM)
    time.sleep(10)
    after, backup = mesh.ask("camp0", "MGET", "beds", "other"), mesh.cli("camp0", "backup", f"{mesh.dir}/second")
    broken = isinstance(after, Refusal) or backup.returncode != 0
    return broken, f"MGET gave {before}. With one cache off it gives {after!r}, and a backup exits {backup.returncode}"


if __name__ == "__main__":
    run_threaded(NODES, test)
