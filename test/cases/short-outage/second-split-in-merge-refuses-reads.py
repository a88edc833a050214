#!/usr/bin/env python3
"""A site that drops off again during its merge refuses every read after the second heal, until the whole merge has ended.

hq has three keepers and camp two, 200 ms away. Apps on every node write ten times a second. hq saves 5 MB in a split.
2 s after the heal the radio is down for 3.5 s, which is a real split. Camp reads a key from before both splits.
It tries twice. --control leaves out the second split.
"""

import asyncio
import os
from typing import Any

from lib.case import now
from lib.relayed import Mesh, run

HQ, CAMP = ["hq0", "hq1", "hq2"], ["camp0", "camp1"]
NODES: dict[str, tuple[Any, ...]] = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(3)
    await mesh.settle()
    await mesh.ask("hq1", "SET", "old", 1)
    served: list[float] = []

    async def app(node: str, *words: Any) -> None:
        c = await mesh.connect(node)
        while True:
            if await c(*words) == "1":
                served.append(now())
            await asyncio.sleep(0.1)

    apps = [asyncio.create_task(a) for a in (app("camp1", "GET", "old"), *(app(n, "SET", n, 1) for n in NODES))]
    for attempt in range(2):
        await asyncio.sleep(2)
        mesh.split(CAMP)
        await asyncio.sleep(5)
        c = await mesh.connect("hq1")
        for i in range(100):
            if await c("MSET", *[w for j in range(20) for w in (f"{attempt}:{i}:{j}", os.urandom(2500).hex())]) != "OK":
                raise RuntimeError("hq saved no write")
        await asyncio.sleep(5)
        mesh.split()
        await asyncio.sleep(2)
        if not control:
            mesh.split(CAMP)
            await asyncio.sleep(3.5)
            mesh.split()
        healed = now()
        while len(str(await mesh.ask("camp1", "GET", f"{attempt}:0:0"))) < 5000 and now() < healed + 24:
            await asyncio.sleep(0.2)
        merged = now() - healed
        await asyncio.sleep(1)
        if any(a.done() for a in apps) or not served:
            raise RuntimeError("an app stopped")
        times = [healed, *(t for t in served if t > healed), now()]
        if (gap := max(b - a for a, b in zip(times, times[1:]))) > 5:
            break
    return gap > 5, f"after the last heal the merge took {merged:.1f} s, and camp1 served no read for {gap:.1f} s of it"


run(NODES, test, lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.1)
