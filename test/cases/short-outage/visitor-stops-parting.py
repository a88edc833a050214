#!/usr/bin/env python3
"""A camp behind a flapping radio saves no write for as long as that lasts, if one of its nodes has the other site's name.

The van belongs to hq and is parked at the camp. The radio (300 ms) is down 0.8 s and up 0.15 s, for 35 s.
With --control the van has the camp's name.
"""

import asyncio
import sys
from time import monotonic as now

from lib.locks import Apps
from lib.relayed import Mesh, run

HQ = ["hq0", "hq1"]
NODES = {"hq0": ("hq", 64), "hq1": ("hq", 63), "van": ("camp" if "--control" in sys.argv else "hq", 62), "camp0": ("camp", 61), "camp1": ("camp", 60)}


async def test(mesh: Mesh, _: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(4)
    await mesh.settle()
    apps = Apps(mesh, ["camp1"], writer="hq1", reader="camp1")
    await asyncio.sleep(3)
    end = now() + 35
    while now() < end:
        mesh.split(HQ)
        await asyncio.sleep(0.8)
        mesh.split()
        await asyncio.sleep(0.15)
    await asyncio.sleep(4)
    apps.twice()
    return apps.wait("camp1") > 8, f"camp1 went {apps.wait('camp1'):.1f} s with no write"


run(NODES, test, delay=lambda a, b: 0 if (a in HQ) == (b in HQ) else 0.15)
