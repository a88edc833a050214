#!/usr/bin/env python3
"""A loser that --history-age has removed is listed again after a plain SET in an island with no keeper.

In the control a keeper is in that island too.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import time

from lib.case import SetupError
from lib.relayed import run_threaded

NODES = {n: [n[:-1], 16 - i, "--history-age", "4s"] for i, n in enumerate(["hq0", "hq1", "camp0", "camp1", "hq2", "hq3", "hq4"])}


def test(mesh, control):
    def listed():
        return [c["value"] for c in mesh.losers("hq0", "beds")]

    def wait(what, done):
        end = time.monotonic() + 20
        while not done():
            if time.monotonic() > end:
                raise SetupError("the loser was never " + what)
            time.sleep(0.1)

    mesh.up()
    mesh.split(["camp0", "camp1"])
    time.sleep(4)
    mesh.must("camp0", "SET", "beds", 35)
    time.sleep(0.5)
    mesh.must("hq0", "SET", "beds", 38)
    mesh.split()
    wait("listed", listed)
    began = time.monotonic()
    wait("removed", lambda: not listed())
    lived = time.monotonic() - began
    mesh.split(["hq3", "hq4"] + ["hq2"] * control)
    time.sleep(4)
    mesh.must("hq4", "SET", "beds", 39)
    mesh.split()
    wait("followed by 39", lambda: mesh.must("hq0", "GET", "beds") == "39")
    return "35" in listed(), f"35 was removed after {lived:.1f} s; after the next merge the history is {listed()}"


run_threaded(NODES, test)
