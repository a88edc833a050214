#!/usr/bin/env python3
"""A mesh whose keepers have all their data must serve it, also if each has lost its small file of state.

All three nodes are killed, and their meta files are cut short. In the control one node's is left whole.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
from pathlib import Path

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, site


def test():
    with Sites([site("a", 64, 32, 16)]) as mesh:
        mesh.client("a-0").insist("SET", "beds", "12")
        sleep(3)
        mesh.fault("kill", node="a")
        for node in list(mesh.nodes.values())[CONTROL:]:
            os.truncate(Path(node["dir"]) / "meta", 20)
        mesh.fault("start", node="a")
        sleep(15)
        read = mesh.client("a-0")("GET", "beds")
        return read != "12", f"15 s after the start, GET gives {read}"


if __name__ == "__main__":
    conclude(test)
