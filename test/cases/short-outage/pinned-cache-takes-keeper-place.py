#!/usr/bin/env python3
"""A lost keeper is replaced within 20 s.

One site of seven nodes. The fourth has --role cache, and the rest have the default role.
The third keeper dies for good. With --control the fourth has the default role too.
"""

import asyncio
import sys
import time

from lib.case import SetupError
from lib.relayed import run

NODES = {f"n{i}": ("hq", 32 - i) for i in range(7)}
if "--control" not in sys.argv:
    NODES["n3"] += ("--role", "cache")


async def test(mesh, control):
    async def keepers():
        return [n for n in mesh.procs if (await mesh.info(n))["role"] == "keeper"]

    await mesh.up()
    await asyncio.sleep(6)
    if await mesh.ask("n0", "SET", "beds", 12) != "OK" or await keepers() != ["n0", "n1", "n2"]:
        raise SetupError("the site does not have its three keepers")
    await mesh.stop("n2")
    began = time.monotonic()
    while len(now := await keepers()) < 3 and time.monotonic() < began + 50:
        await asyncio.sleep(0.5)
    return len(now) < 3, f"{time.monotonic() - began:.0f} s after a keeper died, the site's keepers are {now}"


run(NODES, test)
