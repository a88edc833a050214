#!/usr/bin/env python3
"""The losers of a split stay for the whole age after it ends, however long it was.

Two sites of two run with --history-age 10s. The camp is cut off, and saves a value. Hq then sets the same key.
A new node with more RAM joins hq, and becomes host. The camp returns 20 s later, and its loser must be listed.
No node is forgotten, and no disk is lost. With --control the new node has little RAM, so it does not become host.
"""

import time

from lib.relayed import run_threaded

NODES = {n: [n[:-1], 8 - i, "--history-age", "10s"] for i, n in enumerate(["hq0", "hq1", "camp0", "camp1", "hq2"])}
OLD, CAMP = list(NODES)[:4], ["camp0", "camp1"]


def test(mesh, control):
    mesh.up(OLD)
    mesh.split(CAMP)
    time.sleep(4)
    mesh.must("camp0", "SET", "beds", 35)
    time.sleep(0.1)
    mesh.must("hq0", "SET", "beds", 38)
    NODES["hq2"][1] = 1 if control else 16
    mesh.start("hq2")
    time.sleep(20)
    host = mesh.settle(["hq0", "hq1", "hq2"])["hq0"]["host"]
    mesh.split()
    listed, end = set(), time.monotonic() + 8
    while time.monotonic() < end:
        listed |= {n for n in OLD if "35" in [c["value"] for c in mesh.losers(n, "beds")]}
        time.sleep(0.1)
    return len(listed) < 4, (
        f"the host was {host}. In the 8 s after the heal, {len(listed)} of 4 nodes ever listed the camp's 35. "
        f"The value at the camp is {mesh.must('camp0', 'GET', 'beds')}."
    )


run_threaded(NODES, test)
