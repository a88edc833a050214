#!/usr/bin/env python3
"""A host that gets a little processor time stops the writes of five sound nodes.

hq0, the top node, runs for 10 ms in every 410, for 25 s. With --control it is stopped altogether.
"""

import asyncio
import signal
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {n: (n[:-1], 64 - i) for i, n in enumerate(["hq0", "hq1", "hq2", "camp0", "camp1", "camp2"])}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    if (await mesh.settle())["hq2"]["host"] != "hq0":
        raise SetupError("hq0 is not the host")
    saved = {n: [] for n in NODES if n != "hq0"}

    async def app(node):
        c = await mesh.connect(node)
        while True:
            if not isinstance(await c("SET", "seen:" + node, "x"), Refusal):
                saved[node].append(time.monotonic())
            await asyncio.sleep(0.05)

    apps = [asyncio.create_task(app(n)) for n in saved]
    await asyncio.sleep(1)
    began = time.monotonic()
    while time.monotonic() < began + 25:
        mesh.procs["hq0"].send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.4)
        if not control:
            mesh.procs["hq0"].send_signal(signal.SIGCONT)
            await asyncio.sleep(0.01)
    if any(a.done() for a in apps) or not all(saved.values()):
        raise SetupError("an app stopped")
    gap, node = max((b - a, n) for n, times in saved.items() for a, b in zip(times, times[1:] + [time.monotonic()]))
    return gap > 5, f"{node} went {gap:.1f} s with no write saved"


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.02)
