#!/usr/bin/env python3
"""A gateway that is too small for the store must pass a whole copy on to the site behind it, and not run out of memory.

The gateway may use 100 MB more than at its start, and the store has 130 MB. In the control it has 1 MB.
"""

import asyncio
import base64
import os
import resource
from pathlib import Path

from lib.case import SetupError
from lib.relayed import LOST, Mesh, run

NODES = {"n0": ("hq", 32), "n1": ("hq", 31), "gateway": ("hill", 1, "--role", "cache"), "far": ("camp", 16)}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    mesh.cut = {pair for n in ("n0", "n1") for pair in ((n, "far"), ("far", n))}
    await mesh.up(["n0", "n1"])
    app = await mesh.connect("n0")
    for i in range(16 if control else 2000):
        if (reply := await app("SET", f"photo:{i}", base64.b85encode(os.urandom(52000)).decode())) != "OK":
            raise SetupError(reply)
    mesh.start("gateway")
    await mesh.settle()
    gateway = mesh.procs["gateway"]
    mapped = int(Path(f"/proc/{gateway.pid}/statm").read_text().split()[5]) * resource.getpagesize()
    resource.prlimit(gateway.pid, resource.RLIMIT_DATA, (mapped + 100_000_000,) * 2)
    await asyncio.sleep(5)
    mesh.start("far")
    for _ in range(60):
        await asyncio.sleep(1)
        if gateway.poll() is not None:
            return True, "the gateway crashed"
        try:
            if (await mesh.info("far"))["role"] == "keeper":
                return False, "the far node has its copy"
        except LOST:
            pass
    return True, "the far node has no copy after a minute"


run(NODES, test)
