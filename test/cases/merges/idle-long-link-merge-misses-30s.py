#!/usr/bin/env python3
"""A merge of 200,000 keys a side does not end within 30 s over an idle link with no loss and no limit, if it is long.

hq and camp (two nodes each) are joined by a satellite with a round trip of 600 ms. In a split each side sets 200,000 keys of 250 bytes.
Nothing is written after that. 30 s after the heal, each side must read the other's keys. With --control the round trip is 40 ms.
"""

import asyncio
import os
import sys
from typing import Any

from lib.case import now
from lib.relayed import Mesh, run
from lib.resp import Refusal

HQ, CAMP = ["hq0", "hq1"], ["camp0", "camp1"]
NODES: dict[str, tuple[Any, ...]] = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}
ONE_WAY = 0.02 if "--control" in sys.argv else 0.3


async def load(mesh: Mesh, node: str) -> None:
    c = await mesh.connect(node)
    for first in range(0, 200_000, 500):
        words = [w for i in range(first, first + 500) for w in (f"{node}:{i}", os.urandom(125).hex())]
        while await c("MSET", *words) != "OK":
            await asyncio.sleep(0.2)


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    mesh.split(CAMP)
    await asyncio.sleep(5)
    await asyncio.gather(load(mesh, "hq1"), load(mesh, "camp1"))
    await asyncio.sleep(2)
    mesh.split()
    healed, refusal = now(), ""
    while now() < healed + 55:
        replies = await asyncio.gather(mesh.ask("hq1", "GET", "camp1:0"), mesh.ask("camp1", "GET", "hq1:0"), mesh.ask("hq1", "GET", "hq1:0"))
        if all(r and not isinstance(r, Refusal) for r in replies):
            break
        if isinstance(replies[2], Refusal) and now() > healed + 10 and not refusal:
            refusal = f"; from {now() - healed:.0f} s hq refused its own keys: {replies[2]}"
        await asyncio.sleep(0.2)
    took = now() - healed
    return took > 30, f"with no writes since the heal, the sides read each other's keys after {'over ' * (took > 55)}{took:.1f} s{refusal}"


run(NODES, test, lambda a, b: 0 if NODES[a][0] == NODES[b][0] else ONE_WAY)
