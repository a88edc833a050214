#!/usr/bin/env python3
"""A break of under 2 s that ends on a satellite gives a second host, and old reads.

Two sites of three nodes, 40 ms apart. The radio fails, and 1.92 s later a path of 600 ms works.
An app at each site tries SET lock:i NX. hq also saves a count, which the camp reads. Up to three tries. With --control the radio comes back.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import time

from lib.fresh import Mesh, Refusal, SetupFailed, run

HQ, CAMP = ["hq0", "hq1", "hq2"], ["camp0", "camp1", "camp2"]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}
path = {"one way": 0.02}


async def fault(mesh: Mesh, control: bool) -> float:
    """Returns how long the break lasted."""
    await asyncio.sleep(0.25)
    began = time.monotonic()
    mesh.split(CAMP)
    await asyncio.sleep(1.92)
    mesh.split()
    path["one way"] = 0.02 if control else 0.3
    return time.monotonic() - began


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
        if "hq0" not in mesh.procs:
            mesh.start("hq0")
        path["one way"] = 0.02
        await asyncio.sleep(11)
        await mesh.settle()
        lasted = await fault(mesh, control)
        await asyncio.sleep(7)
        if any(a.done() for a in apps) or not reads or lasted >= 2:
            raise SetupFailed("an app stopped, or the break was too long")
        twice = sum(len(nodes) > 1 for nodes in winners.values())
        stale = max(began - saved[n + 1] for began, n in reads if n + 1 < len(saved))
        if twice or stale > 2:
            break
    return bool(twice) or stale > 2, (
        f"after a break of {lasted:.2f} s, {twice} locks went to both apps, and a read at the camp missed a write saved {stale:.1f} s before"
    )


if __name__ == "__main__":
    run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else path["one way"])
