#!/usr/bin/env python3
"""ATOLL.PEEK on a lone keeper gives the last value that it has.

Two sites of two keepers. Camp is off while hq loads 12 MB. It starts again, serves one GET while it catches up,
and then one of its nodes is cut off. --control leaves out the GET.
"""
import asyncio
import base64
import os

from lib.case import SetupError
from lib.paced import thin_radio
from lib.relayed import run
from lib.resp import Refusal

NODES = {n: (n[:-1], ram, "--role", "keeper") for n, ram in {"hq0": 64, "hq1": 32, "camp0": 8, "camp1": 4}.items()}
CAMP = ["camp0", "camp1"]


async def load(c, prefix, keys):
    for i in range(0, keys, 100):
        if await c("MSET", *[w for k in range(i, i + 100) for w in (f"{prefix}{k}", base64.b64encode(os.urandom(750)).decode())]) != "OK":
            raise SetupError("the load was refused")


async def test(mesh, control):
    await mesh.up()
    c = await mesh.connect("hq0")
    await c("SET", "beds", 12)
    await load(c, "old", 100)
    await asyncio.sleep(2)
    for n in CAMP:
        await mesh.stop(n)
    await load(c, "new", 16_000)
    await asyncio.sleep(4)
    thin_radio(mesh)
    for n in CAMP:
        mesh.start(n)
    await asyncio.sleep(3)
    app = await mesh.connect("camp1")
    if not control and await app("GET", "old0") is None:
        raise SetupError("the read before the cut failed")
    mesh.split(["camp1"])
    await asyncio.sleep(4)
    if (await mesh.info("camp1"))["members"] != "1":
        raise SetupError("the node is not alone")
    answer = await mesh.ask("camp1", "ATOLL.PEEK", "beds")
    return isinstance(answer, Refusal), f"ATOLL.PEEK of a key that the lone keeper has on its disk gave {answer!r}"


run(NODES, test)
