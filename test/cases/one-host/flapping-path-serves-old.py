#!/usr/bin/env python3
"""Breaks of under a second must give no second host and no old read, however many follow each other.

Two sites of three keepers have one path, with a round trip of 200 ms.
For 6 s it is down for 0.8 s and up for 0.4 s in turn. Then it is sound.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control it breaks once, for 0.8 s)
"""

import asyncio

from lib.locks import Apps
from lib.relayed import Mesh, run

NODES = {f"{site}-{i}": (site, ram - i) for site, ram in (("a", 64), ("b", 32)) for i in range(3)}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(5)
    apps = Apps(mesh, lockers=["a-2", "b-2"], writer="a-2", reader="b-2")
    await asyncio.sleep(2)
    for _ in range(1 if control else 5):
        mesh.split([n for n in NODES if n.startswith("b")])
        await asyncio.sleep(0.8)
        mesh.split()
        await asyncio.sleep(0.4)
    await asyncio.sleep(15)
    twice, stale = apps.twice(), apps.stale()
    return bool(twice) or stale > 2, f"{len(twice)} locks went to two apps; a read missed a write of {stale:.1f} s before"


run(NODES, test, delay=lambda a, b: 0.1 * (a[0] != b[0]))
