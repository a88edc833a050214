#!/usr/bin/env python3
"""A new connection must see its app's saved write, also on a node whose --timeout is under its round trip to the host.

There is no fault. Site b has --timeout 500ms. Packets take 580 ms to reach it, and 20 ms to come back. Site c is near, so no OK waits for b.
In the control they take 300 ms each way, which no node can tell from that; see journal/bugs/reconnect-missed-own-write.md.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import sys

from lib.relayed import Mesh, run

HURRIED = ("--timeout", "500ms")
NODES = {"a0": ("a", 64), "a1": ("a", 32), "c0": ("c", 16), "c1": ("c", 16), "b0": ("b", 8, *HURRIED), "b1": ("b", 8, *HURRIED)}
DOWN = 0.3 if "--control" in sys.argv else 0.58


def delay(sender: str, receiver: str) -> float:
    if (sender[0] == "b") == (receiver[0] == "b"):
        return 0
    return DOWN if receiver[0] == "b" else 0.6 - DOWN


async def test(mesh: Mesh, _control: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(6)
    missed = 0
    for n in range(1, 11):
        if await mesh.ask("a0", "SET", "beds", n) == "OK":
            missed += await mesh.ask("b1", "GET", "beds") in (None, *map(str, range(n)))
        await asyncio.sleep(0.7)
    return missed > 0, f"{missed} of 10 new connections missed the app's write"


run(NODES, test, delay=delay)
