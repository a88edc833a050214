#!/usr/bin/env python3
"""A short break of two keepers during a merge makes their site's caches refuse every read until the merge ends.

hq has three keepers and two caches, and camp two keepers, 200 ms away. Camp saves 5 MB in a split. 2 s after the heal,
hq0 and hq2 are cut off for 1.8 s. A cache of hq reads a key from before the split, which every keeper has. --control leaves out the break.
"""

import asyncio
import os
from typing import Any

from lib.case import now
from lib.relayed import Mesh, run

HQ, CAMP = [f"hq{i}" for i in range(5)], ["camp0", "camp1"]
NODES: dict[str, tuple[Any, ...]] = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(3)
    if (await mesh.settle())["hq4"]["role"] != "cache" or await mesh.ask("hq1", "SET", "old", 1) != "OK":
        raise RuntimeError("hq4 is no cache, or a write failed")
    served: dict[str, list[float]] = {"hq1": [], "hq4": []}

    async def read(node: str) -> None:
        c = await mesh.connect(node)
        while True:
            if await c("GET", "old") == "1":
                served[node].append(now())
            await asyncio.sleep(0.1)

    await asyncio.sleep(1)
    mesh.split(CAMP)
    await asyncio.sleep(5)
    c = await mesh.connect("camp1")
    for i in range(100):
        if await c("MSET", *[w for j in range(20) for w in (f"z:{i}:{j}", os.urandom(2500).hex())]) != "OK":
            raise RuntimeError("camp saved no write")
    await asyncio.sleep(5)
    readers = [asyncio.create_task(read(n)) for n in served]
    mesh.split()
    healed = now()
    await asyncio.sleep(2)
    if not control:
        mesh.split(["hq0", "hq2"])
        await asyncio.sleep(1.8)
        mesh.split()
    while not await mesh.ask("hq1", "GET", "z:0:0") and now() < healed + 40:
        await asyncio.sleep(0.2)
    merged = now() - healed
    await asyncio.sleep(3)
    if any(r.done() for r in readers):
        raise RuntimeError("an app stopped")
    gap = {n: max(b - a for a, b in zip([healed, *times], [*times, now()])) for n, times in served.items()}
    return gap["hq4"] > 5, f"in a merge of {merged:.1f} s, the cache hq4 served no read for {gap['hq4']:.1f} s, and the keeper hq1 for {gap['hq1']:.1f} s"


run(NODES, test, lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.1)
