#!/usr/bin/env python3
"""In a split, a site of whole keepers serves what it has.

hq has two nodes and camp two, all with --role keeper, and a 16 Mbit/s radio joins them. Camp is off while hq
loads 24 MB. It starts again, an app there reads 10 MB of old keys while it catches up, and the radio drops.
--control reads 1 MB instead.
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
    await load(c, "old", 10_000)
    await asyncio.sleep(2)
    for n in CAMP:
        await mesh.stop(n)
    await load(c, "new", 32_000)
    await asyncio.sleep(4)
    thin_radio(mesh)
    for n in CAMP:
        mesh.start(n)
    await asyncio.sleep(3)
    app = await mesh.connect("camp1")
    for i in range(0, 1000 if control else 10_000, 200):
        if isinstance(answer := await app("MGET", *[f"old{k}" for k in range(i, i + 200)]), Refusal):
            raise SetupError(f"a read before the split got {answer}")
    mesh.split(CAMP)
    await asyncio.sleep(8)
    info = await mesh.info("camp1")
    if info["members"] != "2" or (await mesh.info("camp0"))["keys"] not in ("0", "10001"):
        raise SetupError("camp had caught up before the split")
    answers = {" ".join(w): await mesh.ask("camp1", *w) for w in (("GET", "beds"), ("DECR", "beds"), ("SET", "own", "1"), ("GET", "own"))}
    return any(isinstance(a, Refusal) for a in answers.values()), f"8 s into the split, camp1 (--role keeper) says role {info['role']} and answers {answers}"


run(NODES, test)
