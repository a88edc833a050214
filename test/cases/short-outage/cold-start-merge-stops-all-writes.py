#!/usr/bin/env python3
"""Writes do not stall for a merge, nor for over 5 s after a fault.

Usage: python3 FILE ATOLL_BINARY [--control]. In the control north starts 5 s after hq, and not 1.5 s.
"""

import signal
import time

from lib import relayed
from lib.diverged import NODES, diverge, longest_gaps


def test(mesh, control):
    diverge(mesh)
    # The changelog's upgrade: "Stop all nodes, replace the program, and start them again."
    for n in NODES:
        mesh.stop(n, signal.SIGTERM)
    mesh.split()
    for n in "abc":
        mesh.start(n)
    time.sleep(5 if control else 1.5)
    for n in "de":
        mesh.start(n)
    gaps = longest_gaps(mesh, ["SET", "new", "1"], 25)
    return max(gaps.values()) > 5, "the longest time with no saved write, on each node: %s" % gaps


relayed.run_threaded(NODES, test)
