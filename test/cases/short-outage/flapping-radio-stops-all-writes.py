#!/usr/bin/env python3
"""A flapping radio to one small site must not stop the writes of the rest of the mesh for over 5 s.

hq has the host, the standby and a third keeper, and no fault. The radio to a camp of two nodes
(100 ms round trip), whose apps save 400 kB a second, is down for 1.5 s and up for 0.5 s, in turn.
--control keeps it down for 4 s each time.
"""

import asyncio
import base64
import os
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

DOWN, UP, ONE_WAY, JUDGED = 1.5, 0.5, 0.05, "SET"

NODES = {"hq0": ("hq", 32), "hq1": ("hq", 16), "hq2": ("hq", 8), "camp0": ("camp", 4), "camp1": ("camp", 2)}
CAMP, SECONDS = ["camp0", "camp1"], 30


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(2)
    await mesh.settle()
    done, refusals = {}, {}

    async def app(node, *command):
        c, times = await mesh.connect(node), done.setdefault((node, command[0]), [])
        while True:
            reply = await c(*command)
            if isinstance(reply, Refusal):
                refusals.setdefault((node, command[0]), reply)
            else:
                times.append(time.monotonic())
            await asyncio.sleep(0.03)

    async def report(number):
        """Together these save about 400 kB a second at the camp."""
        c = await mesh.connect("camp1")
        for i in range(10**9):
            await c("SET", f"report:{number}:{i}", base64.b64encode(os.urandom(1500)).decode())
            await asyncio.sleep(0.035)

    apps = [asyncio.create_task(app(n, *c)) for n in ("hq0", "hq2", "camp0") for c in (("SET", "seen:" + n, "x"), ("GET", "beds"))]
    apps += [asyncio.create_task(report(i)) for i in range(8)]
    await asyncio.sleep(2)
    began = time.monotonic()
    while time.monotonic() < began + SECONDS:
        mesh.split(CAMP)
        await asyncio.sleep(4 if control else DOWN)
        mesh.split()
        await asyncio.sleep(UP)
    ended = time.monotonic()
    if any(a.done() for a in apps):
        raise SetupError("an app stopped")

    def gap(node, command):
        times = [began] + [t for t in done[node, command] if t > began] + [ended]
        return max(b - a for a, b in zip(times, times[1:]))

    worst = {command: max(gap("hq0", command), gap("hq2", command)) for command in ("GET", "SET")}
    return worst[JUDGED] > 5, (
        f"in {ended - began:.0f} s, a node at hq went {worst['GET']:.1f} s with no read served and "
        f"{worst['SET']:.1f} s with no write saved. {refusals.get(('hq0', JUDGED), '')}"
    )


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else ONE_WAY)
