#!/usr/bin/env python3
"""A keeper that comes back behind must not stop the reads of caches that were never cut off.

One site of five nodes, whose network carries 40 Mbit/s to the third keeper. That keeper is cut off for
12 s, while apps save about 36 MB. An app reads on a cache all the time, and the host and the standby stay well.
--control kills and restarts that keeper in place of cutting it off, so that it has the same backlog.
"""

import asyncio
import base64
import os
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {"n0": ("hq", 32), "n1": ("hq", 16), "n2": ("hq", 8), "n3": ("hq", 4), "n4": ("hq", 2)}
BYTES_A_SECOND = 40e6 / 8


def thin(mesh, node):
    """Limits what reaches one node, with a queue of 100 ms."""
    give, free = mesh.give, 0

    def limited(sender, to, packet):
        nonlocal free
        now = time.monotonic()
        if to != node:
            give(sender, to, packet)
        elif free < now + 0.1:
            free = max(free, now) + (len(packet) + 28) / BYTES_A_SECOND
            asyncio.get_running_loop().call_later(free - now, give, sender, to, packet)

    mesh.give = limited


async def test(mesh, control):
    thin(mesh, "n2")
    infos = await mesh.up()
    if infos["n4"]["role"] != "cache" or await mesh.ask("n0", "SET", "beds", 12) != "OK":
        raise SetupError("n4 is not a cache, or the first write failed")
    served, refusals = {"n0": [], "n4": []}, []

    async def read(node):
        c = await mesh.connect(node)
        while True:
            reply = await c("GET", "beds")
            (refusals if isinstance(reply, Refusal) else served[node]).append(reply if isinstance(reply, Refusal) else time.monotonic())
            await asyncio.sleep(0.02)

    apps = [asyncio.create_task(read(n)) for n in served]
    await asyncio.sleep(2)
    if control:
        await mesh.stop("n2")
    else:
        mesh.split(["n2"])
    writer, began = await mesh.connect("n0"), time.monotonic()
    for i in range(1200):
        await writer("SET", f"photo:{i}", base64.b64encode(os.urandom(30000)).decode())
        await asyncio.sleep(max(0, began + i / 100 - time.monotonic()))
    if control:
        mesh.start("n2")
    mesh.split()
    await asyncio.sleep(3)
    await mesh.settle(patience=70)
    await asyncio.sleep(3)
    if any(a.done() for a in apps):
        raise SetupError("a reader stopped")
    gap = {n: max(b - a for a, b in zip(t, t[1:] + [time.monotonic()])) for n, t in served.items()}
    return gap["n4"] > 5, (
        f"the cache served no read for {gap['n4']:.1f} s, and the host for {gap['n0']:.1f} s; {len(refusals)} refusals. {''.join(refusals[:1])}"
    )


run(NODES, test)
