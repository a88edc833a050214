#!/usr/bin/env python3
"""Two nodes on flaky Wi-Fi draw the sound nodes of their site away from the host, after the Wi-Fi has come back for good.

camp0 and camp1 share an access point that drops out a few times, and is then sound. camp2, camp3 and hq never have a fault.
An app on hq1 and one on camp2 try SET lock:i NX. hq1 also saves a count, which camp2 reads. With --control there is one long break instead.
"""

import asyncio
import time

from lib.locks import Apps
from lib.relayed import run

HQ, CAMP = ["hq0", "hq1"], ["camp0", "camp1", "camp2", "camp3"]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}
FLAPS = [(1.5, 0.3), (1.8, 0)]


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    await mesh.settle()
    apps = Apps(mesh, ["hq1", "camp2"], writer="hq1", reader="camp2")
    for _ in range(4):
        await asyncio.sleep(2)
        for down, up in [(sum(map(sum, FLAPS)), 0)] if control else FLAPS:
            mesh.split(CAMP[:2])
            await asyncio.sleep(down)
            mesh.split()
            await asyncio.sleep(up)
        healed = time.monotonic()
        await asyncio.sleep(12)
        if apps.twice() or apps.stale() > 2:
            break
    twice, stale = apps.twice(), apps.stale()
    return bool(twice) or stale > 2, (
        f"with camp2's path to hq sound throughout, {len(twice)} locks went to both apps (until {max(twice, default=healed) - healed:.1f} s after "
        f"the last fault ended), and a read on camp2 missed a write saved {stale:.1f} s before"
    )


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.02)
