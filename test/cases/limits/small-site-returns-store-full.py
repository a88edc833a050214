#!/usr/bin/env python3
"""The return of a site of small caches must not make the main site answer that the store is full.

The camp's two nodes have room for 4 MiB, and so keep no copy of a store of 15 MiB. The camp is cut off
for 5 s, three times, while an app adds keys at hq. --control gives the camp's nodes the default limit.
"""

import asyncio
import sys
import time

from lib.case import SetupError
from lib.relayed import Mesh, run

SMALL = ("--role", "cache") + (() if "--control" in sys.argv else ("--max-store-mib", "4"))
NODES = {"n0": ("hq", 32), "n1": ("hq", 31), "n2": ("hq", 30), "c0": ("camp", 2, *SMALL), "c1": ("camp", 1, *SMALL)}


async def test(mesh: Mesh, _control: bool) -> tuple[bool, str]:
    await mesh.up()
    app = await mesh.connect("n0")
    for i in range(260):
        if await app("SET", f"photo:{i}", "x" * 60000) != "OK":
            raise SetupError("the store did not fill")
    spans, reason = [], ""
    for turn in range(3):
        mesh.split(["c0", "c1"])
        await asyncio.sleep(5)
        if await mesh.ask("c1", "SET", "beds", turn) != "OK":
            raise SetupError("the camp saved nothing")
        mesh.split()
        end, refused = time.monotonic() + 12, []
        while (now := time.monotonic()) < end:
            if "store is full" in (reply := await app("SET", f"new:{now}", 1)):
                refused.append(now)
                reason = reply
            await asyncio.sleep(0.02)
        spans.append(round(refused[-1] - refused[0] + 0.02, 2) if refused else 0)
    return any(spans), f"after each heal hq refused new keys for {spans} s. {reason}"


run(NODES, test)
