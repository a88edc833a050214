#!/usr/bin/env python3
"""After two short breaks, a camp elects its own host over a radio that works again, and stays apart for 3 s.

The radio (40 ms) is down for 1.5 s, up for 0.3 s, down for 1.2 s, and then sound for good. Neither break is a real split.
An app at each site tries SET lock:i NX. hq also saves the time, which the camp reads. --control leaves out the second break.
"""

import asyncio
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

HQ, CAMP = ["hq0", "hq1", "hq2"], ["camp0", "camp1", "camp2"]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    await mesh.settle()
    winners, saved, reads = {}, [], []

    async def locker(node):
        c = await mesh.connect(node)
        while True:
            tick = int(time.monotonic() * 10)
            if await c("SET", f"lock:{tick}", node, "NX") == "OK":
                winners.setdefault(tick / 10, []).append(node)
            await asyncio.sleep(0.03)

    async def writer():
        c = await mesh.connect("hq2")
        while True:
            if await c("SET", "count", len(saved)) == "OK":
                saved.append(time.monotonic())
            await asyncio.sleep(0.05)

    async def reader():
        c = await mesh.connect("camp2")
        while True:
            began, reply = time.monotonic(), await c("GET", "count")
            if reply is not None and not isinstance(reply, Refusal):
                reads.append((began, int(reply)))
            await asyncio.sleep(0.05)

    apps = [asyncio.create_task(a) for a in (locker("hq1"), locker("camp1"), writer(), reader())]
    await asyncio.sleep(2)
    for down, up in [(1.5, 0)] if control else [(1.5, 0.3), (1.2, 0)]:
        mesh.split(CAMP)
        await asyncio.sleep(down)
        mesh.split()
        await asyncio.sleep(up)
    healed = time.monotonic()
    await asyncio.sleep(7)
    if any(a.done() for a in apps) or not reads:
        raise SetupError("an app stopped")
    twice = [at - healed for at, nodes in winners.items() if len(nodes) > 1 and at > healed + 1]
    stale = max((began - saved[n + 1] for began, n in reads if began > healed + 1 and n + 1 < len(saved)), default=0)
    return bool(twice) or stale > 2, (
        f"over 1 s after the last break, {len(twice)} locks went to both apps (until {max(twice, default=0):.1f} s after it), "
        f"and a read at the camp missed a write saved {max(stale, 0):.1f} s before"
    )


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.02)
