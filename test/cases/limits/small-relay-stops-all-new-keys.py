#!/usr/bin/env python3
"""A small node that keeps no copy, and only links two sites, must not set the limit of the store.

The relay is pinned as a cache, with room for 4 MiB. The store has 15 MiB, and every keeper has ample room.
The camp's keeper can reach hq only through the relay. --control lets it reach hq directly.
"""

import asyncio

from lib.case import SetupError
from lib.relayed import Mesh, run

NODES = {"n0": ("hq", 32), "n1": ("hq", 31), "relay": ("hill", 1, "--role", "cache", "--max-store-mib", "4"), "far": ("camp", 16)}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up(["n0", "n1"])
    for i in range(260):
        if await mesh.ask("n0", "SET", f"photo:{i}", "x" * 60000) != "OK":
            raise SetupError("the store did not fill")
    if not control:
        mesh.cut = {pair for n in ("n0", "n1") for pair in ((n, "far"), ("far", n))}
    mesh.start("relay")
    mesh.start("far")
    await asyncio.sleep(15)
    replies = []
    for i in range(20):
        replies.append(await mesh.ask("n0", "SET", f"new:{i}", 1))
        await asyncio.sleep(1)
    roles = {n: (await mesh.info(n))["role"] for n in NODES}
    full = [r for r in replies if "store is full" in r]
    return bool(full), f"{len(full)} of 20 new keys were refused at hq in 20 s; the last got {replies[-1]!r}. Roles: {roles}"


run(NODES, test)
