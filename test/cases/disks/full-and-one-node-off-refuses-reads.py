#!/usr/bin/env python3
"""With every disk full, the keepers must go on serving reads, also while one node is switched off.

In the control no node is off.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, site


def test():
    with Sites([site("a", 64, 32, 16, 8)]) as mesh:
        client = mesh.client("a-0")
        client.insist("SET", "beds", "12")
        if not CONTROL:
            mesh.fault("kill", node="a-3")
        sleep(4)
        for node in "a-0", "a-1", "a-2", *["a-3"] * CONTROL:
            mesh.fault("disk", node=node, full=True, **{"for": "60s"})
        client("SET", "cots", "1")
        sleep(15)
        read = client("GET", "beds")
        return read != "12", f"15 s after the disks filled, GET gives {read}"


if __name__ == "__main__":
    conclude(test)
