#!/usr/bin/env python3
"""A STORE whose client has closed leaves no conflict for a member that it keeps.

Trigger: clients send a SUNIONSTORE and close, while an open connection of that machine keeps storing the same members to that key.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the senders wait for their replies)
"""

from concurrent.futures import ThreadPoolExecutor

from _closers import NODE, count_missing, far_mesh
from lib.case import conclude, sleep

STORE = ("SUNIONSTORE", "all", "north")


def test() -> tuple[bool, str]:
    with far_mesh() as mesh, ThreadPoolExecutor(1) as pool:
        app = mesh.client(NODE)
        app.insist("SADD", "north", *range(5))
        missing = pool.submit(count_missing, mesh, "runs", [("ATOLL.EXEC", len(STORE), *STORE, 2, "INCR", "runs")], 0)
        while not missing.done():
            app(*STORE)
            sleep(0.002)
        conflicts = len(app.insist("ATOLL.CONFLICTS", "all"))
        return conflicts != 0 or missing.result() != 0, f"{missing.result()} transactions never ran, and they left {conflicts} conflicts"


conclude(test)
