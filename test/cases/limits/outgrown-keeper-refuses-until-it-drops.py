#!/usr/bin/env python3
"""An outgrown keeper with many keys must serve while it waits to drop its copy, with no fault but the split.

A camp of four holds 1 million keys. In a split, hq grows the store past what the camp has room for. --control adds nothing.
"""

import asyncio

from lib.case import now
from lib.relayed import Mesh, run

HQ = ["n0", "n1"]
NODES = {"n0": ("hq", 32), "n1": ("hq", 31)} | {f"c{i}": ("camp", 4 - i, "--max-store-mib", "60") for i in range(4)}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    app = await mesh.connect("n0")
    for first in range(0, 1_000_000, 500):
        if (reply := await app("MSET", *(w for i in range(first, first + 500) for w in (i, 1)))) != "OK":
            raise RuntimeError(reply)
    await app("SET", "beds", 35)
    await mesh.settle()
    mesh.split(HQ)
    await asyncio.sleep(6)
    await app("SET", "beds", 30)
    for i in range(0 if control else 2000):
        if (reply := await app("SET", f"photo:{i}", "x" * 60000)) != "OK":
            raise RuntimeError(reply)
    mesh.split()
    healed, last = now(), {}
    while now() < healed + 45:
        for n in "c0", "c3":
            if (reply := await mesh.ask(n, "GET", "beds")) != "30":
                last[n] = (round(now() - healed), reply)
        await asyncio.sleep(0.5)
    return any(at > 30 for at, _ in last.values()), f"the last reads that missed hq's value, with seconds after the heal: {last}"


run(NODES, test, delay=lambda a, b: 0.002 * (a[0] != b[0]))
