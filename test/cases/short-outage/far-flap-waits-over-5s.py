#!/usr/bin/env python3
"""Behind a flapping radio with a round trip of 500 ms, a camp goes over 5 s with no write or read.

The radio is down for 1.5 s and up for about 1 s, in turn. There are three bouts of four flaps, with 12 s of calm between.
With --control the round trip is 100 ms.
"""

import asyncio
import sys
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {"hq0": ("hq", 64), "hq1": ("hq", 32), "camp0": ("camp", 4), "camp1": ("camp", 2)}
ONE_WAY = 0.05 if "--control" in sys.argv else 0.25


async def test(mesh, _):
    await mesh.up()
    await asyncio.sleep(4)
    await mesh.settle()
    done = {"SET": [], "GET": []}

    async def app(*command):
        c = await mesh.connect("camp1")
        while True:
            if not isinstance(await c(*command), Refusal):
                done[command[0]].append(time.monotonic())
            await asyncio.sleep(0.03)

    def gap(command):
        return max(b - a for a, b in zip(done[command], done[command][1:] + [time.monotonic()]))

    async def other(node, kind):
        c = await mesh.connect(node)
        while True:
            await c("SET", f"{kind}:{node}", "x")
            await asyncio.sleep(0.05)

    apps = [asyncio.create_task(app("SET", "beds", "1")), asyncio.create_task(app("GET", "cots"))]
    apps += [asyncio.create_task(other(n, kind)) for n in NODES for kind in ("seen", "stock")]
    await asyncio.sleep(2)
    if not all(done.values()):
        raise SetupError("the camp does not serve")
    for bout, up in enumerate((1.0, 1.1, 0.9)):
        await asyncio.sleep(12 if bout else 0)
        for _ in range(4):
            mesh.split(["camp0", "camp1"])
            await asyncio.sleep(1.5)
            mesh.split()
            await asyncio.sleep(up)
        if gap("SET") > 5:
            break
    if any(a.done() for a in apps):
        raise SetupError("an app stopped")
    return gap("SET") > 5, f"in {bout + 1} bouts, the camp went {gap('SET'):.1f} s with no write saved and {gap('GET'):.1f} s with no read served"


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else ONE_WAY)
