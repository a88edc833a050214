#!/usr/bin/env python3
"""A write that was called NOT_SAVED never runs.

A camp of two is cut off. An app there sends ATOLL.ONCE id DECR beds, and loses the answer. At hq an operator
forgets the camp's nodes. The app moves to hq, asks ATOLL.OUTCOME, and on NOT_SAVED sends the write again under
a new ID, as the manual says. Then the camp returns. --control forgets nothing.
"""

import time

from lib.case import SetupError
from lib.relayed import Connection, run_threaded

NODES = {"hq0": ["hq", 8], "hq1": ["hq", 6], "camp0": ["camp", 4], "camp1": ["camp", 2]}
HQ, CAMP = ["hq0", "hq1"], ["camp0", "camp1"]


def test(mesh, control):
    mesh.up()
    mesh.must("hq0", "SET", "beds", 40)
    time.sleep(1)
    mesh.split(CAMP)
    time.sleep(4)
    mesh.settle(HQ), mesh.settle(CAMP)
    app = Connection(mesh.resp["camp0"])
    app.send(["ATOLL.ONCE", "admit-1", "DECR", "beds"])
    time.sleep(1)
    app.close()
    if mesh.must("camp0", "GET", "beds") != "39":
        raise SetupError("the camp did not save the write")
    if not control:
        mesh.cli("hq0", "forget", *CAMP)  # a refusal would keep the promise
    time.sleep(2)
    first = mesh.must("hq0", "ATOLL.OUTCOME", "admit-1", "SINCE", 60)
    if first == "NOT_SAVED":
        mesh.must("hq0", "ATOLL.ONCE", "admit-2", "DECR", "beds")
    mesh.split()
    mesh.settle()
    time.sleep(4)
    later, beds = mesh.must("hq0", "ATOLL.OUTCOME", "admit-1", "SINCE", 60), mesh.must("hq0", "GET", "beds")
    return beds != "39", f"the outcome was {first}, and {later} after the heal. One admission took 40 beds to {beds}."


run_threaded(NODES, test)
