#!/usr/bin/env python3
"""While one gateway's radio flaps, a site with sound paths to the other gateways saves no write and serves no read.

Each of hq's three nodes has a path of its own to camp (200 ms). Only hq0's flaps: down 0.6 s and up 0.2 s, for 25 s.
The other two never lose a packet. With --control hq0's radio is down for good.
"""

import asyncio
import time

from lib.locks import Apps
from lib.relayed import run

HQ, CAMP = ["hq0", "hq1", "hq2"], ["camp0", "camp1"]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}
RADIO = {pair for n in CAMP for pair in ((n, "hq0"), ("hq0", n))}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    await mesh.settle()
    apps = Apps(mesh, ["camp1"], writer="hq1", reader="camp1")
    for _ in range(2):
        await asyncio.sleep(2)
        end = time.monotonic() + 25
        while time.monotonic() < end:
            mesh.cut = RADIO
            await asyncio.sleep(0.6)
            mesh.cut = RADIO if control else set()
            await asyncio.sleep(0.2)
        await asyncio.sleep(4)
        if apps.wait("camp1") > 5:
            break
        await asyncio.sleep(8)
    apps.twice()
    wait, unread = apps.wait("camp1"), max(b[0] - a[0] for a, b in zip(apps.reads, apps.reads[1:]))
    return wait > 5, f"with two sound paths to hq, camp1 went {wait:.1f} s with no write, and {unread:.1f} s with no read"


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.1)
