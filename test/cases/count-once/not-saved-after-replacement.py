#!/usr/bin/env python3
"""A write that was called NOT_SAVED never runs.

While a camp is cut off, hq gets two new nodes, and retires its two old ones as the manual says. No disk is lost,
nothing crashes, and the camp is not forgotten. An app at the camp sends ATOLL.ONCE id DECR beds, and loses the answer.
It asks ATOLL.OUTCOME at hq, and on NOT_SAVED sends the write again under a new ID. Then the camp returns.
With --control the new nodes join before the camp is cut off.
"""

import signal
import time

from lib.case import SetupError
from lib.relayed import Connection, run_threaded

NODES = {"old0": ["hq", 8], "old1": ["hq", 6], "camp0": ["camp", 4], "camp1": ["camp", 2], "new0": ["hq", 16], "new1": ["hq", 12]}
OLD, CAMP, NEW = ["old0", "old1"], ["camp0", "camp1"], ["new0", "new1"]


def test(mesh, control):
    mesh.up(OLD + CAMP + (NEW if control else []))
    mesh.must("old0", "SET", "beds", 40)
    time.sleep(1)
    mesh.split(CAMP)
    time.sleep(4)
    for n in NEW:
        if n not in mesh.procs:
            mesh.start(n)
    time.sleep(4)
    mesh.settle(OLD + NEW)
    for n in OLD:
        mesh.stop(n, signal.SIGTERM)
        time.sleep(3)
        if mesh.cli("new0", "forget", n).returncode:
            raise SetupError("atoll forget failed")
    mesh.settle(NEW), mesh.settle(CAMP)
    app = Connection(mesh.resp["camp0"])
    app.send(["ATOLL.ONCE", "admit-1", "DECR", "beds"])
    time.sleep(1)
    app.close()
    if mesh.must("camp0", "GET", "beds") != "39":
        raise SetupError("the camp did not save the write")
    status = mesh.cli("new0", "status").stdout.split("\n")[0]
    first = mesh.must("new0", "ATOLL.OUTCOME", "admit-1", "SINCE", 60)
    if first == "NOT_SAVED":
        mesh.must("new0", "ATOLL.ONCE", "admit-2", "DECR", "beds")
    mesh.split()
    mesh.start("old0")  # so that the camp reaches an address that it knows
    mesh.settle()
    time.sleep(4)
    later, beds = mesh.must("new0", "ATOLL.OUTCOME", "admit-1", "SINCE", 60), mesh.must("new0", "GET", "beds")
    return beds != "39", (
        f"the outcome was {first}, and {later} after the heal. One admission took 40 beds to {beds}. During the split, status at hq said: {status}"
    )


run_threaded(NODES, test)
