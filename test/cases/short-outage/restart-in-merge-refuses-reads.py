#!/usr/bin/env python3
"""A node in an island can read again within 5 s of its restart.

Usage: python3 FILE ATOLL_BINARY [--control]. The control restarts the node before the heal, and not after.
"""

import signal
import time

from lib import relayed
from lib.diverged import NODES, diverge, longest_gaps


def test(mesh, control):
    def restart():
        mesh.stop("c", signal.SIGTERM)
        mesh.start("c")

    diverge(mesh)
    if control:
        restart()
        time.sleep(4)
    mesh.split()
    time.sleep(3)
    if not control:
        restart()
    gaps = longest_gaps(mesh, ["GET", "old"], 20)
    return max(gaps.values()) > 5, "the longest time with no read served, on each node: %s" % gaps


relayed.run_threaded(NODES, test)
