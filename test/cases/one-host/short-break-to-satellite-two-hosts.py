#!/usr/bin/env python3
"""A break of under 2 s that ends on a satellite gives a second host, and old reads.

Two sites of three nodes, 40 ms apart. The radio fails, and 1.92 s later a path of 600 ms works.
An app at each site tries SET lock:i NX. hq also saves a count, which the camp reads. Up to three tries. With --control the radio comes back.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import time

from lib.case import SetupError
from lib.relayed import Mesh, run
from lib.twohosts import try_for_two_hosts

HQ, CAMP = ["hq0", "hq1", "hq2"], ["camp0", "camp1", "camp2"]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}
path = {"one way": 0.02}


async def fault(mesh: Mesh, control: bool) -> float:
    """Returns how long the break lasted."""
    await asyncio.sleep(0.25)
    began = time.monotonic()
    mesh.split(CAMP)
    await asyncio.sleep(1.92)
    mesh.split()
    path["one way"] = 0.02 if control else 0.3
    return time.monotonic() - began


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    async def once() -> str:
        if "hq0" not in mesh.procs:
            mesh.start("hq0")
        path["one way"] = 0.02
        await asyncio.sleep(11)
        await mesh.settle()
        if (lasted := await fault(mesh, control)) >= 2:
            raise SetupError("the break was too long")
        await asyncio.sleep(7)
        return f"after a break of {lasted:.2f} s"

    return await try_for_two_hosts(mesh, once)


if __name__ == "__main__":
    run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else path["one way"])
