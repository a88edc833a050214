#!/usr/bin/env python3
"""A loser that --history-age has removed is listed again at the first write after a merge with a keeperless island.

It is merges/aged-loser-returns with one more SET. With --control a keeper is in that island too.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import time
from collections.abc import Callable

from lib.case import SetupError
from lib.relayed import ThreadedMesh, run_threaded

NODES = {n: [n[:-1], 16 - i, "--history-age", "4s"] for i, n in enumerate(["hq0", "hq1", "camp0", "camp1", "hq2", "hq3", "hq4"])}


def wait(what: str, done: Callable[[], object]) -> None:
    end = time.monotonic() + 20
    while not done():
        if time.monotonic() > end:
            raise SetupError("the loser was never " + what)
        time.sleep(0.1)


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    def listed() -> list[str]:
        return [c["value"] for c in mesh.losers("hq0", "beds")]

    mesh.up()
    mesh.split(["camp0", "camp1"])
    time.sleep(4)
    mesh.must("camp0", "SET", "beds", 35)
    time.sleep(0.5)
    mesh.must("hq0", "SET", "beds", 38)
    mesh.split()
    wait("listed", listed)
    wait("removed", lambda: not listed())
    mesh.split(["hq3", "hq4"] + ["hq2"] * control)
    time.sleep(4)
    mesh.must("hq4", "SET", "beds", 39)
    mesh.split()
    wait("followed by 39", lambda: mesh.must("hq0", "GET", "beds") == "39")
    before = listed()
    mesh.must("hq0", "SET", "beds", 40)
    return "35" in listed(), f"35 had been removed by age. The history was {before} after the merge, and is {listed()} after one more SET"


if __name__ == "__main__":
    run_threaded(NODES, test)
