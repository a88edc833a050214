#!/usr/bin/env python3
"""MGET on a keeper must read at one instant, and never show half of an MSET while no merge runs.

Two sites of three keepers. An app at hq runs MSET a 1 b 1 on a new pair, and 0.3 s later INCR b.
So a pair is only ever (nil, nil), (1, 1) or (1, 2). An app at the camp reads pairs with MGET.
The camp's gateway, which has neither app, is killed and started again. --control kills nothing.
"""

import asyncio
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {"hq0": ("hq", 64), "hq1": ("hq", 32), "hq2": ("hq", 16), "camp0": ("camp", 8), "camp1": ("camp", 4), "camp2": ("camp", 2)}
LEGAL = [[None, None], ["1", "1"], ["1", "2"]]


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(2)
    epoch = (await mesh.settle())["hq0"]["epoch"]
    wrong, reads, last = [], 0, 0

    async def write():
        nonlocal last
        c, saved = await mesh.connect("hq0"), []
        while True:
            last += 1
            if await c("MSET", f"a:{last}", 1, f"b:{last}", 1) == "OK":
                saved.append((time.monotonic(), last))
            while saved and saved[0][0] < time.monotonic() - 0.3:
                await c("INCR", f"b:{saved.pop(0)[1]}")
            await asyncio.sleep(0.01)

    async def read(node):
        nonlocal reads
        c = await mesh.connect(node)
        while True:
            pairs = range(max(1, last - 60), last + 1)
            values = await c("MGET", *[k for i in pairs for k in (f"a:{i}", f"b:{i}")])
            if not isinstance(values, Refusal):
                reads += 1
                odd = [(i, values[2 * j : 2 * j + 2]) for j, i in enumerate(pairs) if values[2 * j : 2 * j + 2] not in LEGAL]
                if odd:
                    wrong.append("On %s, MGET gave a:%d, b:%d = %s" % (node, odd[0][0], odd[0][0], odd[0][1]))
            await asyncio.sleep(0.003)

    apps = [asyncio.create_task(job) for job in (write(), read("camp1"), read("camp2"))]
    await asyncio.sleep(2)
    kills = 0
    for _ in range(4 if control else 10):
        if not control:
            await mesh.stop("camp0")
            kills += 1
        await asyncio.sleep(3)
        if wrong:
            break
        if not control:
            mesh.start("camp0")
        await asyncio.sleep(4)
    if any(a.done() for a in apps) or reads < 100:
        raise SetupError("the load stopped")
    same = (await mesh.info("camp2"))["epoch"] == epoch
    return bool(wrong), (
        f"{len(wrong)} of {reads} MGETs showed a state that never existed, after {kills} kills; "
        f"the epoch {'never changed' if same else 'changed'}. {''.join(wrong[:1])}"
    )


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.02)
