#!/usr/bin/env python3
"""MGET shows no later write to one key of an MSET beside the other key's value from before that MSET.

Usage: FILE ATOLL [--control]. In a split the hill runs MSET left new right new. One of its two keepers stops, so a node that is too small
for the store stands by, and the hill runs SET right newer. That node then loses the hill and reaches hq. The control gives it room for a copy.
"""

import asyncio
import signal
import sys

from lib.case import SetupError
from lib.relayed import Mesh, run
from lib.resp import Refusal

ROOM = "500" if "--control" in sys.argv else "1"
NODES = {"hq0": ("hq", 64), "hq1": ("hq", 32), "hill0": ("hill", 16), "hill1": ("hill", 8), "van": ("van", 2, "--max-store-mib", ROOM)}


async def save(mesh: Mesh, node: str, *command: str) -> None:
    for _ in range(20):
        if await mesh.ask(node, *command) == "OK":
            return
        await asyncio.sleep(0.3)
    raise SetupError(f"{node} saved nothing")


async def test(mesh: Mesh, _control: bool) -> tuple[bool, str]:
    await mesh.up(["hq0", "hq1", "hill0", "hill1"])
    for i in range(70):
        await save(mesh, "hq0", "SET", f"photo:{i}", "x" * 60000)
    await save(mesh, "hq0", "MSET", "left", "old", "right", "old")
    await asyncio.sleep(2)
    mesh.start("van")
    await asyncio.sleep(4)
    mesh.split(["hq0", "hq1"])
    await asyncio.sleep(8)
    await save(mesh, "hill0", "MSET", "left", "new", "right", "new")
    await mesh.stop("hill1", signal.SIGTERM)
    await asyncio.sleep(2)
    await save(mesh, "hill0", "SET", "right", "newer")
    await asyncio.sleep(1)
    mesh.split(["hill0", "hill1"])
    seen = []
    for _ in range(20):
        await asyncio.sleep(1)
        pair = await mesh.ask("hq0", "MGET", "left", "right")
        seen.append("refused" if isinstance(pair, Refusal) else " ".join(pair))
    return "old newer" in seen, f"in the next 20 s, MGET left right at hq gave {({pair: seen.count(pair) for pair in seen})}"


run(NODES, test)
