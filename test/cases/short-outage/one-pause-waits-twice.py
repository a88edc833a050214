#!/usr/bin/env python3
"""While a site is away, one pause of the host and its standby, of under 3 s, stops writes for over 5 s.

hq has the two leaders, and a depot of two is 300 ms away. A camp of two has been down for 6 s.
The leaders pause once, for 2.9 s. With --control the camp stays up.
"""

import asyncio
import signal
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {"hq0": ("hq", 64), "hq1": ("hq", 32), "depot0": ("depot", 16), "depot1": ("depot", 8), "camp0": ("camp", 4), "camp1": ("camp", 2)}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    if (await mesh.settle())["depot0"]["host"] != "hq0":
        raise SetupError("hq0 is not the host")
    for node in () if control else ("camp0", "camp1"):
        await mesh.stop(node)
    await asyncio.sleep(6)
    saved = []

    async def app():
        c = await mesh.connect("depot0")
        while True:
            if not isinstance(await c("SET", "beds", "1"), Refusal):
                saved.append(time.monotonic())
            await asyncio.sleep(0.02)

    task = asyncio.create_task(app())
    await asyncio.sleep(2)
    if not saved:
        raise SetupError("the depot does not save")
    for how, seconds in (signal.SIGSTOP, 2.9), (signal.SIGCONT, 8):
        for node in "hq0", "hq1":
            mesh.procs[node].send_signal(how)
        await asyncio.sleep(seconds)
    if task.done():
        raise SetupError("the app stopped")
    gap = max(b - a for a, b in zip(saved, saved[1:] + [time.monotonic()]))
    return gap > 5, f"after one pause of 2.9 s, the depot went {gap:.1f} s with no write saved"


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.15)
