#!/usr/bin/env python3
"""A backup of a mesh whose own clock is behind has deadlines in the past, though every wall clock is right. A restore leaves its keys out.

Usage: FILE ATOLL_BINARY [--control]

Promises: O28, O31, O34 (a backup has every value, works on a new mesh, and brings deadlines back).
Trigger: the first mesh is founded with clocks a day behind, which are then set right. In the control they are right throughout.
Cause: a file has deadlines by the mesh clock, and not that clock's reading or its error. Only Unix times of apps are converted.
"""

import signal
from pathlib import Path

from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    offset = Path(world.dir, "offset")  # as "atoll up" sets a node's wall clock
    offset.write_text("0s" if control else "-24h")
    nodes = a, _ = world.mesh("ab", "--beacons=false", "--clock-offset-file", str(offset))
    offset.write_text("0s")
    sleep(3)
    a.ask("SET", "pass", "ann", "EX", 12 * 3600)
    ends = a.ask("EXPIRETIME", "pass")
    a.cli("backup", "all.atoll").check_returncode()
    for node in nodes:
        node.stop(signal.SIGKILL)
    x, _ = world.mesh("xy", "--beacons=false")
    done = x.cli("restore", "all.atoll")
    got = x.ask("EXPIRETIME", "pass")
    return abs(got - ends) > 60, f"expected the key to live until {ends}; got {got}, after: {done.stdout.strip()}"


judge(test)
