#!/usr/bin/env python3
"""A cache that was off at a split, and starts in an island with no keeper, refuses the keys that the island has written.

With --control it is stopped only after the split.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import signal
import time

from lib.case import SetupError
from lib.relayed import ThreadedMesh, run_threaded

NODES = {f"n{i}": ["hq", 16 - i] for i in range(6)}
CACHES = ["n3", "n4", "n5"]


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    mesh.up()
    mesh.must("n0", "SET", "other", 0)
    time.sleep(3)
    if any(mesh.info(n)["role"] != "cache" for n in CACHES):
        raise SetupError("not caches")
    if not control:
        mesh.stop("n5", signal.SIGTERM)
    mesh.must("n0", "SET", "other", 1)
    time.sleep(4)
    mesh.split(CACHES)
    time.sleep(5)
    mesh.must("n3", "SET", "beds", 35)
    time.sleep(3)
    if control:
        mesh.stop("n5", signal.SIGTERM)
    mesh.start("n5")
    time.sleep(3)
    end = time.monotonic() + 32
    while (got := mesh.ask("n5", "GET", "beds")) != "35" and time.monotonic() < end:
        time.sleep(0.5)
    return got != "35", f"the island set beds: n3 gives {mesh.must('n3', 'GET', 'beds')!r}, and n5 gives {got!r}"


if __name__ == "__main__":
    run_threaded(NODES, test)
