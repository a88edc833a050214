#!/usr/bin/env python3
"""--history-age removes only losers that are older than the age.

Two sites of two run with --history-age 10s. The camp is cut off, and saves a value. Hq then sets the same key, and an
operator forgets the camp's nodes. The camp returns 18 s later. Its loser must be listed after the merge, since
the losers of a split stay for the whole age after it ends. --control forgets nothing.
"""

import time

from lib.relayed import run_threaded

NODES = {n: [n[:-1], 8 - i, "--history-age", "10s"] for i, n in enumerate(["hq0", "hq1", "camp0", "camp1"])}
CAMP = ["camp0", "camp1"]


def test(mesh, control):
    mesh.up()
    mesh.split(CAMP)
    time.sleep(4)
    mesh.must("camp0", "SET", "beds", 35)
    time.sleep(0.1)
    mesh.must("hq0", "SET", "beds", 38)
    if not control:
        mesh.cli("hq0", "forget", *CAMP)
    time.sleep(18)
    mesh.split()
    listed, end = set(), time.monotonic() + 8
    while time.monotonic() < end:
        listed |= {n for n in NODES if "35" in [c["value"] for c in mesh.losers(n, "beds")]}
        time.sleep(0.1)
    return len(listed) < 4, (
        f"in the 8 s after the heal, {len(listed)} of 4 nodes ever listed the camp's 35. "
        f"The value at the camp is {mesh.must('camp0', 'GET', 'beds')}."
    )


run_threaded(NODES, test)
