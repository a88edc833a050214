#!/usr/bin/env python3
"""Writes must not stop for over 5 s when a whole site restarts.

The host's site of 24 nodes is killed and started at once, while apps at both sites write. A wait at that site counts
from when its node takes connections again. All share one core, so that they are as short of time as 400 nodes on one machine.
In the control one cache restarts.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lib.case import CONTROL, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    with Sites([site("a", 64, 32, 16, *[4] * 21), site("b", 8, 8, 8)], [radio("ab", rtt=100)]) as mesh, ThreadPoolExecutor(27) as pool:
        loader = mesh.client("a-0")
        for i in range(1000):
            loader.insist("MSET", *[word for j in range(200) for word in (f"k{i}.{j}", "v" * 32)])
        sleep(5)
        end = now() + 25

        def longest_wait(node):
            longest = 0
            while now() < end:
                with suppress(OSError):
                    client = mesh.client(node)
                    client("PING")
                    since = now()
                    while now() < end:
                        reply = client("INCR", node)
                        longest = max(longest, now() - since)
                        since = since if isinstance(reply, Refusal) else now()
                        sleep(0.01)
                sleep(0.05)
            return longest, node

        waits = pool.map(longest_wait, mesh.nodes)
        sleep(3)
        for do in "kill", "start":
            mesh.fault(do, node="a-9" if CONTROL else "a")
        wait, node = max(waits)
        return wait > 5, f"the longest wait was {wait:.1f} s, at {node}"


if __name__ == "__main__":
    conclude(test)
