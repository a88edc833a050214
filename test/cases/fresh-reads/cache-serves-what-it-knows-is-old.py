#!/usr/bin/env python3
"""After a split a node may miss only the other side's writes, from 2 s before that split.

One site of six nodes. The third keeper is cut off, and stays running. The rest save SET beds 5 over 12.
15 s later a cache that has been with them throughout drifts over to that keeper, and is read.
With --control that keeper is cut off only at the same moment as the cache.
"""

import asyncio
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {f"n{i}": ("hq", 32 - i) for i in range(6)}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    if (await mesh.settle())["n5"]["role"] != "cache" or await mesh.ask("n0", "SET", "beds", 12) != "OK":
        raise SetupError("n5 is not a cache, or the first write failed")
    await asyncio.sleep(1)
    if not control:
        mesh.split(["n2"])
    await asyncio.sleep(3)
    if await mesh.ask("n0", "SET", "beds", 5) != "OK":
        raise SetupError("the second write failed")
    await asyncio.sleep(15)
    mesh.split(["n2", "n5"])
    replies, end = set(), time.monotonic() + 10
    while time.monotonic() < end:
        reply = await mesh.ask("n5", "GET", "beds")
        replies.add("refused" if isinstance(reply, Refusal) else str(reply))
        await asyncio.sleep(0.1)
    return "12" in replies, f"5 was saved in the cache's own island 15 s before its split; it answered {sorted(replies)}"


run(NODES, test)
