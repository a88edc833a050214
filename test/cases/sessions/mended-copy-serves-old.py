#!/usr/bin/env python3
"""A keeper that has found its log damaged must not serve the value from before the lost write.

hq saves beds = 9 over 12 during a split. After the heal, camp's keeper c0 reads 9, and one more write follows. Camp loses
power and its radio. c0's log has one bad byte, in that write. c0 returns with camp's caches. --control damages nothing.
It tries twice, since the ledger is at times saved just after the merge.
"""
import asyncio
import glob
import os

from lib.case import SetupError
from lib.relayed import run

NODES = {"hq0": ("hq", 8), "hq1": ("hq", 4), **{f"c{i}": ("camp", 16 - i) for i in range(5)}}
CAMP = [n for n in NODES if NODES[n][0] == "camp"]


async def insist(mesh, node, want, *words):
    for _ in range(150):
        if await mesh.ask(node, *words) == want:
            return
        await asyncio.sleep(0.1)
    raise SetupError(f"{node}: {words} did not give {want}")


async def attempt(mesh, control):
    new = "9-" + os.urandom(8).hex()
    await insist(mesh, "hq0", "OK", "SET", "beds", "12")
    await insist(mesh, "c0", "12", "GET", "beds")
    mesh.split(CAMP)
    await asyncio.sleep(4)
    await insist(mesh, "hq0", "OK", "SET", "beds", new)
    await asyncio.sleep(1)
    mesh.split()
    await insist(mesh, "c0", new, "GET", "beds")
    await asyncio.sleep(0.3)
    await insist(mesh, "c0", "OK", "SET", "cots", "5")
    await asyncio.sleep(2.5)
    await asyncio.gather(*[mesh.stop(n) for n in CAMP])
    mesh.split(CAMP)
    log = max(glob.glob(os.path.join(mesh.dir, "c0", "log-*")))
    at = open(log, "rb").read().find(new.encode())
    if at >= 0 and not control:  # or it came in a parcel
        with open(log, "r+b") as file:
            file.seek(at)
            file.write(b"!")
    for n in ("c0", "c3", "c4"):
        mesh.start(n)
    await asyncio.sleep(6)
    value = await mesh.ask("c0", "GET", "beds")
    return value == "12", f"c0 had given {new}, and now gives {value!r}"


async def test(mesh, control):
    await mesh.up()
    broken, line = await attempt(mesh, control)
    if broken or control:
        return broken, line
    mesh.split()
    for n in ("c1", "c2"):
        mesh.start(n)
    await mesh.settle()
    return await attempt(mesh, control)


run(NODES, test, delay=lambda a, b: 0.05 * (NODES[a][0] != NODES[b][0]))
