#!/usr/bin/env python3
"""A write that was called NOT_SAVED never runs.

While a camp is cut off, two new nodes join it through its one old node. That node's disk then fails, and it is
taken to hq and started with an empty folder, as the manual says. An app at the camp sends ATOLL.ONCE id DECR beds,
and loses the answer. It asks ATOLL.OUTCOME at hq, and on NOT_SAVED sends the write again under a new ID.
Then the camp returns. No node is forgotten. --control keeps the old node's folder.
"""

import time

from lib.case import SetupError
from lib.relayed import Connection, run_threaded

NODES = {"hq0": ["hq", 8], "hq1": ["hq", 6], "old": ["camp", 4], "new0": ["camp", 3], "new1": ["camp", 2]}
NEW = ["new0", "new1"]


def test(mesh, control):
    mesh.up(["hq0", "hq1", "old"])
    mesh.must("hq0", "SET", "beds", 40)
    time.sleep(1)
    mesh.split(["old"] + NEW)
    time.sleep(3)
    for n in NEW:
        mesh.start(n)
    time.sleep(4)
    mesh.settle(["old"] + NEW)
    mesh.stop("old")
    if not control:
        mesh.wipe("old")
    mesh.split(NEW)
    mesh.start("old")
    time.sleep(4)
    mesh.settle(NEW), mesh.settle(["hq0", "hq1", "old"])
    app = Connection(mesh.resp["new0"])
    app.send(["ATOLL.ONCE", "admit-1", "DECR", "beds"])
    time.sleep(1)
    app.close()
    if mesh.must("new0", "GET", "beds") != "39":
        raise SetupError("the camp did not save the write")
    first = mesh.must("hq0", "ATOLL.OUTCOME", "admit-1", "SINCE", 60)
    if first == "NOT_SAVED":
        mesh.must("hq0", "ATOLL.ONCE", "admit-2", "DECR", "beds")
    mesh.split()
    mesh.settle()
    time.sleep(4)
    later, beds = mesh.must("hq0", "ATOLL.OUTCOME", "admit-1", "SINCE", 60), mesh.must("hq0", "GET", "beds")
    return beds != "39", f"the outcome was {first}, and {later} after the heal. One admission took 40 beds to {beds}."


run_threaded(NODES, test)
