#!/usr/bin/env python3
"""Two sites never merge again over a radio that is good enough to keep them one island.

The radio (40 ms) drops out for 0.4 s and works for 1 s, in turn. Just before, it was down twice for 4 s.
An app at each site tries SET lock:i NX. From 31 s after the last real break, one host must grant each lock once.
--control leaves out the two breaks: the sites then stay one island over the same radio.
"""

import asyncio
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {"hq0": ("hq", 64), "hq1": ("hq", 32), "camp0": ("camp", 4), "camp1": ("camp", 2)}
CAMP = ["camp0", "camp1"]


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(2)
    await mesh.settle()
    winners, saved = {}, []

    async def app(node):
        c = await mesh.connect(node)
        while True:
            tick = int(time.monotonic() * 10)
            reply = await c("SET", f"lock:{tick}", node, "NX")
            if reply == "OK":
                winners.setdefault(tick, []).append(node)
            if node == "camp1" and not isinstance(reply, Refusal):
                saved.append(time.monotonic())
            await asyncio.sleep(0.03)

    apps = [asyncio.create_task(app(n)) for n in ("hq1", "camp1")]
    for _ in range(0 if control else 2):
        mesh.split(CAMP)
        await asyncio.sleep(4)
        mesh.split()
        await asyncio.sleep(0.6)
    healed = time.monotonic()
    while time.monotonic() < healed + 36:
        mesh.split(CAMP)
        await asyncio.sleep(0.4)
        mesh.split()
        await asyncio.sleep(1)
    late = [nodes for tick, nodes in winners.items() if tick / 10 > healed + 31]
    if any(a.done() for a in apps) or len(late) < 10:
        raise SetupError("an app stopped")
    twice = sum(len(nodes) > 1 for nodes in late)
    hosts = sorted({(await mesh.info(n))["host"] for n in NODES})
    gap = max(b - a for a, b in zip(saved, saved[1:]) if a > healed + 5)
    return twice > 0, f"from 31 s after the heal, {twice} of {len(late)} locks went to both apps; the hosts are {hosts}; the camp waited {gap:.1f} s at most"


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.02)
