#!/usr/bin/env python3
"""MGET on a cache must never show half of an MSET while no merge runs.

One site of five nodes. An app writes pairs of keys with MSET. Another, on a cache, reads one key
of a pair and then both. The cache's keeper is restarted politely. --control restarts nothing.
"""

import asyncio
import signal

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {"n0": ("hq", 32), "n1": ("hq", 16), "n2": ("hq", 8), "n3": ("hq", 4), "n4": ("hq", 2)}


async def test(mesh, control):
    infos = await mesh.up()
    if infos["n4"]["role"] != "cache":
        raise SetupError("n4 is not a cache")
    halves, reads = [], 0

    async def app(number):
        nonlocal reads
        writer, reader = await mesh.connect("n1"), await mesh.connect("n4")
        for i in range(10**9):
            a, b = f"a:{number}:{i}", f"b:{number}:{i}"
            await writer("MSET", a, "1", b, "1")
            for _ in range(3):  # until the first key shows
                if await reader("GET", a) == "1":
                    break
            await asyncio.sleep(0.002 + number / 4000)
            both = await reader("MGET", a, b)
            if not isinstance(both, Refusal):
                reads += 1
                if both[0] != both[1]:
                    halves.append(f"MGET {a} {b} gave {both}")

    apps = [asyncio.create_task(app(n)) for n in range(16)]
    restarts = 0
    for _ in range(6 if control else 16):
        if not control:
            await mesh.stop("n2", signal.SIGTERM)
            await asyncio.sleep(0.3)
            mesh.start("n2")
            restarts += 1
        await asyncio.sleep(4)
        if halves:
            break
    if any(a.done() for a in apps) or reads < 100:
        raise SetupError("the load stopped")
    return bool(halves), f"{len(halves)} of {reads} MGETs showed half an MSET, after {restarts} restarts of a keeper. {''.join(halves[:1])}"


run(NODES, test)
