#!/usr/bin/env python3
"""An outgrown keeper whose disk is full must read through another keeper, as one with only a full disk does.

The store outgrows a camp of four during a split. The disk of the camp's last node fills before the heal.
--control leaves that disk alone.
"""

import asyncio
import resource

from lib.relayed import Mesh, run

HQ = ["n0", "n1"]
NODES = {"n0": ("hq", 32), "n1": ("hq", 31)} | {f"c{i}": ("camp", 4 - i, "--max-store-mib", "1") for i in range(4)}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await mesh.ask("n0", "SET", "beds", 35)
    mesh.split(HQ)
    await asyncio.sleep(6)
    for i in range(55):
        if (reply := await mesh.ask("n0", "SET", f"photo:{i}", "x" * 60000)) != "OK":
            raise RuntimeError(reply)
    if not control:
        resource.prlimit(mesh.procs["c3"].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    await mesh.ask("c0", "SET", "tents", 1)
    mesh.split()
    await asyncio.sleep(45)
    answers = {n: [await mesh.ask(n, "GET", "beds"), await mesh.ask(n, "SET", n, 1)] for n in NODES}
    return any(a != ["35", "OK"] for a in answers.values()), f"45 s after the heal, a GET and a SET give {answers}"


run(NODES, test, delay=lambda a, b: 0.02 * (a[0] != b[0]))
