#!/usr/bin/env python3
"""A break that another path bridges must give no second host.

Two sites of ten nodes, 20 ms apart. The main radio fails, while a path between the smallest node
of each site works throughout. An app at each site tries SET lock:i NX, for i = 1, 2, 3 and so on.
With --control the path that is left has one site's gateway at its end.
"""

import asyncio
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import as_map

HQ, CAMP = [f"hq{i}" for i in range(10)], [f"camp{i}" for i in range(10)]
NODES = {n: ("hq", 64 - i) for i, n in enumerate(HQ)} | {n: ("camp", 32 - i) for i, n in enumerate(CAMP)}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(5)
    await mesh.settle()
    bridge = ("hq0" if control else "hq9", "camp9")
    winners, hosts, began = {}, set(), time.monotonic()

    async def app(node):
        c = await mesh.connect(node)
        while True:
            lock = f"lock:{int((time.monotonic() - began) * 20)}"
            if await c("SET", lock, node, "NX") == "OK":
                winners.setdefault(lock, []).append(node)
                hosts.add(as_map(await c("ATOLL.RECEIPT"))["host"])
            await asyncio.sleep(0.01)

    apps = [asyncio.create_task(app(n)) for n in ("hq1", "camp1")]
    twice, breaks = [], 0
    while breaks < (4 if control else 7) and not twice:
        await asyncio.sleep(1)
        mesh.split(CAMP)
        mesh.cut -= {bridge, bridge[::-1]}
        breaks += 1
        await asyncio.sleep(4)
        await mesh.settle()
        twice = [lock for lock, nodes in winners.items() if len(nodes) > 1]
        mesh.split()
        await asyncio.sleep(0 if twice else 6)
    if any(a.done() for a in apps) or len(winners) < 50:
        raise SetupError("an app stopped")
    return bool(
        twice
    ), f"{len(twice)} of {len(winners)} locks were given to both apps, in {breaks} bridged breaks; writes were saved by {sorted(hosts)}"


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.01)
