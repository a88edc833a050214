#!/usr/bin/env python3
"""One gateway's flapping radio makes its whole site close its sound paths, elect a second host and serve old reads.

Each of camp's three nodes has a path of its own to hq (200 ms). Only camp0's flaps; camp1's and camp2's never lose a packet,
nor does either site's own network. An app at each site tries SET lock:i NX. hq also saves a count, which camp1 reads.
With --control camp0's radio is down for good.
"""

import asyncio

from lib.locks import Apps
from lib.relayed import run

HQ, CAMP = ["hq0", "hq1"], ["camp0", "camp1", "camp2"]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}
RADIO = {pair for n in HQ for pair in ((n, "camp0"), ("camp0", n))}
FLAPS = [(0.7, 0.1), (1.0, 0.1), (1.2, 0.1), (1.2, 0.1), (1.2, 0.1)]


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    await mesh.settle()
    apps = Apps(mesh, ["hq1", "camp1"], writer="hq1", reader="camp1")
    for _ in range(5):
        await asyncio.sleep(2)
        for down, up in FLAPS:
            mesh.cut = RADIO
            await asyncio.sleep(down)
            mesh.cut = RADIO if control else set()
            await asyncio.sleep(up)
        await asyncio.sleep(8)
        if apps.twice() or apps.stale() > 2:
            break
    twice, stale = apps.twice(), apps.stale()
    return bool(twice) or stale > 2, (
        f"with camp1's path to hq sound throughout, {len(twice)} locks went to both apps, and a read on camp1 missed a write saved {stale:.1f} s before; "
        f"its longest wait for a write was {apps.wait('camp1'):.1f} s"
    )


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.1)
