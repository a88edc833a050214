#!/usr/bin/env python3
"""Every node of a connected island must read and write, however many hops it is from a keeper.

One site of 13 nodes with default roles, strung out so that each reaches only its two neighbours.
The three with the most RAM are at one end. --control lets every node reach every other.
"""

import asyncio
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NAMES = [f"n{i}" for i in range(13)]
NODES = {n: ("road", 40 - i) for i, n in enumerate(NAMES)}


async def test(mesh, control):
    await mesh.up()
    if await mesh.ask("n0", "SET", "beds", 12) != "OK":
        raise SetupError("the first write failed")
    if not control:
        mesh.cut = {(a, b) for i, a in enumerate(NAMES) for j, b in enumerate(NAMES) if abs(i - j) > 1}
    await asyncio.sleep(25)
    if (await mesh.info("n12"))["members"] != "13":
        raise SetupError("the nodes are not one island")
    end, replies = time.monotonic() + 8, []
    while time.monotonic() < end:
        replies += [await mesh.ask("n12", "GET", "beds"), await mesh.ask("n12", "SET", "seen", 1)]
        await asyncio.sleep(0.2)
    refused = [r for r in replies if isinstance(r, Refusal)]
    return len(refused) == len(replies), f"the last node refused {len(refused)} of {len(replies)} commands in 8 s. {''.join(refused[:1])}"


run(NODES, test)
