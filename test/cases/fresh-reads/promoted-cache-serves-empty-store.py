#!/usr/bin/env python3
"""A cache that becomes a keeper must not answer from its empty store.

A new mesh has two sites. While the camp is out of reach, hq loads 20,000 keys. The sites rejoin,
and the merge ends. 35 s later two of the camp's three keepers die, so that an idle cache replaces them.
An app then reads there. With --control the keys are loaded while the sites are joined.
"""

import asyncio
import os
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

CAMP = [f"camp{i}" for i in range(5)]
NODES = {"hq0": ("hq", 64), "hq1": ("hq", 32)} | {n: ("camp", 16 - i) for i, n in enumerate(CAMP)}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    if (await mesh.settle())["camp3"]["role"] != "cache":
        raise SetupError("camp3 is not a cache")
    if not control:
        mesh.split(CAMP)
    await asyncio.sleep(5)
    c = await mesh.connect("hq0")
    for first in range(0, 20000, 500):
        if await c("MSET", *[w for i in range(first, first + 500) for w in (f"stock:{i}", os.urandom(100).hex())]) != "OK":
            raise SetupError("the load failed")
    saved = time.monotonic()
    mesh.split()
    await asyncio.sleep(35)
    if any(i["keys"] != "20000" for i in (await mesh.settle()).values() if i["role"] == "keeper"):
        raise SetupError("the merge did not end")
    await mesh.stop("camp0")
    await mesh.stop("camp1")
    for _ in range(3000):
        if (await mesh.info("camp3"))["role"] == "keeper":
            break
        await asyncio.sleep(0.01)
    else:
        raise SetupError("camp3 did not become a keeper")
    c, wrong, right, end = await mesh.connect("camp3"), [], 0, time.monotonic() + 4
    while time.monotonic() < end:
        value, count = await c("GET", "stock:7"), await c("DBSIZE")
        if value is None:
            wrong.append((time.monotonic() - saved, count))
        right += value is not None and not isinstance(value, Refusal)
        await asyncio.sleep(0.01)
    if wrong:
        return True, (
            f"{len(wrong)} reads in {wrong[-1][0] - wrong[0][0]:.1f} s gave nil for a key saved {wrong[0][0]:.0f} s before; "
            f"DBSIZE gave {wrong[0][1]} of 20000"
        )
    return False, f"{right} reads gave the value, and none gave nil"


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.01)
