#!/usr/bin/env python3
"""A cache in a working island must not refuse commands because some other node wakes from a pause.

One site of seven nodes, 4 ms apart. The third keeper is paused for 3 s, several times. Apps read and write
on the caches. Only refusals from after the wake count. It is a race, so a run can miss it.
--control kills and restarts that keeper.
"""

import asyncio
import signal

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {f"n{i}": ("hq", 32 - i) for i in range(7)}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    infos = await mesh.settle()
    if infos["n4"]["role"] != "cache":
        raise SetupError("n4 is not a cache")
    refusals, counting, wakes = [], False, 0

    async def app(node, *command):
        c = await mesh.connect(node)
        while True:
            if isinstance(reply := await c(*command), Refusal) and counting:
                refusals.append(reply)
            await asyncio.sleep(0.003)

    apps = [asyncio.create_task(app(n, *c)) for n in list(NODES)[3:] for c in (("GET", "beds"), ("INCR", "visits"))]
    while wakes < (10 if control else 22) and not refusals:
        await mesh.stop("n2") if control else mesh.procs["n2"].send_signal(signal.SIGSTOP)
        await asyncio.sleep(3)
        counting, wakes = True, wakes + 1
        mesh.start("n2") if control else mesh.procs["n2"].send_signal(signal.SIGCONT)
        await asyncio.sleep(1.3)
        counting = False
    if any(a.done() for a in apps):
        raise SetupError("an app stopped")
    same = (await mesh.info("n4"))["epoch"] == infos["n4"]["epoch"]
    return bool(refusals), (
        f"the caches refused {len(refusals)} commands in {wakes} returns of a keeper; "
        f"the epoch {'never changed' if same else 'changed'}. {sorted(set(refusals))}"
    )


run(NODES, test, delay=lambda a, b: 0.002)
