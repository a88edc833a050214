#!/usr/bin/env python3
"""A site of small keepers that the store outgrew in a split must become caches at the heal, and read what hq reads.

The camp's three nodes have room for 1 MiB. While they are cut off, hq changes a key and grows the store to 3 MiB.
--control adds nothing to the store.
"""

import asyncio

from lib.case import SetupError
from lib.relayed import Mesh, run

NODES = {"n0": ("hq", 32), "n1": ("hq", 31)} | {f"c{i}": ("camp", 4 - i, "--max-store-mib", "1") for i in range(3)}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    if await mesh.ask("n0", "SET", "beds", 1) != "OK":
        raise SetupError("nothing was saved")
    await asyncio.sleep(1)
    mesh.split(["n0", "n1"])
    await asyncio.sleep(5)
    for key, value in [("beds", "2")] + [(f"photo:{i}", "x" * 60000) for i in range(0 if control else 55)]:
        if await mesh.ask("n0", "SET", key, value) != "OK":
            raise SetupError("hq saved nothing")
    if await mesh.ask("c1", "SET", "tents", 1) != "OK":
        raise SetupError("the camp saved nothing")
    mesh.split()
    await asyncio.sleep(60)
    reads = {n: await mesh.ask(n, "GET", "beds") for n in NODES}
    roles = {n: (await mesh.info(n))["role"] for n in NODES}
    write = await mesh.ask("n0", "SET", "new", 1)
    return set(reads.values()) != {"2"} or write != "OK", f"60 s after the heal GET gave {reads}, a new key at hq {write!r}, and the roles were {roles}"


run(NODES, test, delay=lambda a, b: 0.02 * (a[0] != b[0]))
