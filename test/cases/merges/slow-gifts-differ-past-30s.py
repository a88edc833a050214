#!/usr/bin/env python3
"""A moved cache gives its island only 40 KB a second, so the two still differ 30 s after the last write.

The cache has read 2 MB of new values just before it moves. With --control it has read a tenth of that.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import time

from lib.case import SetupError
from lib.relayed import Connection, ThreadedMesh, run_threaded

HQ, CAMP = ["hq0", "hq1"], ["camp0", "camp1"]
NODES = {"hq0": ["hq", 32], "hq1": ["hq", 16], "camp0": ["camp", 6], "camp1": ["camp", 6], "rover": ["hq", 2, "--role", "cache"]}
VALUE = "v" * 8200


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    keys = [f"photo:{i}" for i in range(24 if control else 240)]
    mesh.up()
    mesh.split(CAMP)
    time.sleep(4)
    for i in range(0, len(keys), 20):
        mesh.must("rover", "MSET", *[word for key in keys[i : i + 20] for word in (key, VALUE)])
    mesh.split(HQ)
    time.sleep(3)
    mesh.settle([*CAMP, "rover"])
    time.sleep(31)
    if mesh.ask("rover", "GET", keys[0]) != VALUE:
        raise SetupError("the writes took so long that the cache has a debt")
    keeper, cache = Connection(mesh.resp["camp0"]), Connection(mesh.resp["rover"])
    differ = [key for key in keys if keeper("GET", key) is None and cache("GET", key) == VALUE]
    return bool(differ), f"31 s after the island settled, the cache gives {len(differ)} of {len(keys)} keys that its keeper says are missing"


if __name__ == "__main__":
    run_threaded(NODES, test)
