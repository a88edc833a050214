#!/usr/bin/env python3
"""A break that a satellite bridges gives a second host, if the dish is at each site's smallest node.

Two sites of six nodes. The radio (40 ms) fails for good. A path of 600 ms between hq5 and camp5 works throughout.
An app at each site tries SET lock:i NX. hq also saves a count, which the camp reads. Up to three tries.
With --control the satellite joins each site's best node.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import sys
import time

from lib.fresh import Mesh, Refusal, SetupFailed, run

HQ, CAMP = [f"hq{i}" for i in range(6)], [f"camp{i}" for i in range(6)]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}
BRIDGE = ("hq0", "camp0") if "--control" in sys.argv else ("hq5", "camp5")


def delay(a: str, b: str) -> float:
    return 0 if NODES[a][0] == NODES[b][0] else 0.3 if {a, b} == set(BRIDGE) else 0.02


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    winners: dict[int, list[str]] = {}
    saved: list[float] = []
    reads: list[tuple[float, int]] = []

    async def locker(node: str) -> None:
        c = await mesh.connect(node)
        while True:
            tick = int(time.monotonic() * 10)
            if await c("SET", f"lock:{tick}", node, "NX") == "OK":
                winners.setdefault(tick, []).append(node)
            await asyncio.sleep(0.03)

    async def writer() -> None:
        c = await mesh.connect("hq2")
        while True:
            if await c("SET", "count", len(saved)) == "OK":
                saved.append(time.monotonic())
            await asyncio.sleep(0.05)

    async def reader() -> None:
        c = await mesh.connect("camp2")
        while True:
            began, reply = time.monotonic(), await c("GET", "count")
            if reply is not None and not isinstance(reply, Refusal):
                reads.append((began, int(reply)))
            await asyncio.sleep(0.05)

    apps = [asyncio.create_task(a) for a in (locker("hq2"), locker("camp1"), writer(), reader())]
    for _ in range(3):
        mesh.split()
        await asyncio.sleep(11)
        await mesh.settle()
        mesh.split(CAMP)
        mesh.cut -= {BRIDGE, BRIDGE[::-1]}
        await asyncio.sleep(14)
        if any(a.done() for a in apps) or not reads:
            raise SetupFailed("an app stopped")
        twice = sum(len(nodes) > 1 for nodes in winners.values())
        stale = max(began - saved[n + 1] for began, n in reads if n + 1 < len(saved))
        if twice or stale > 2:
            break
    return bool(twice) or stale > 2, (
        f"in a bridged break, {twice} locks went to both apps, and a read at the camp missed a write saved {stale:.1f} s before"
    )


if __name__ == "__main__":
    run(NODES, test, delay=delay)
