#!/usr/bin/env python3
"""When every keeper's disk is wiped, the mesh says "no keeper", and the tools point to atoll recover.

Usage: FILE ATOLL [--control]. The mesh is the guide's: three nodes, all keepers. The control has three caches too.
"""

import signal
import time

from lib.byhand import World, judge
from lib.case import SetupError


def main(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcdef" if control else "abc")
    a = nodes[0]
    a.ask("SET", "beds", "12")
    if a.cli("backup", "backup.atoll").returncode:
        raise SetupError("the backup failed")
    time.sleep(6)  # a node that was a keeper while the site grew drops its copy
    for node in nodes[:3]:
        node.process and node.process.kill()
    for node in nodes[:3]:
        node.stop(signal.SIGKILL)
        node.wipe()
        node.start()
    time.sleep(10)
    read, status, restore = str(a.once("GET", "beds")), a.cli("status").stdout, a.cli("restore", "backup.atoll")
    broken = not read.startswith("STALE") or "no keeper" not in read or "recover" not in status or "recover" not in restore.stderr or restore.returncode != 1
    return broken, f"GET: {read!r}; status: {' '.join(status.split())[:170]!r}; restore exits {restore.returncode}: {restore.stderr!r}"


if __name__ == "__main__":
    judge(main)
