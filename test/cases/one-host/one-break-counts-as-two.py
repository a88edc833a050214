#!/usr/bin/env python3
"""One break of 1.7 s gives a lagging camp a host of its own, so that locks go twice and reads are 10 s old.

The camp is behind a satellite (600 ms, 2 Mbit/s) that cannot carry a burst of hq's writes, and rightly refuses.
The satellite then drops out for 1.7 s. That is tried three times, 15 s apart. With --control each lasts 0.8 s.
"""

import asyncio

from lib.lagging import load, make_thin
from lib.locks import Apps
from lib.relayed import Mesh, run

HQ = ["hq0", "hq1"]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate([*HQ, "camp0", "camp1"])}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    make_thin(mesh)
    await mesh.up()
    await asyncio.sleep(4)
    await mesh.settle()
    apps, loader = Apps(mesh, ["hq1", "camp0"], writer="hq1", reader="camp1"), asyncio.create_task(load(mesh))
    await asyncio.sleep(8)
    for _ in range(3):
        mesh.split(HQ)
        await asyncio.sleep(0.8 if control else 1.7)
        mesh.split()
        await asyncio.sleep(15)
        if apps.twice():
            break
    loader.cancel()
    twice, stale = len(apps.twice()), apps.stale()
    return twice > 0 or stale > 2, f"{twice} locks went to two apps, and a read missed a write saved {stale:.1f} s before"


run(NODES, test, delay=lambda a, b: 0 if a[:-1] == b[:-1] else 0.3)
