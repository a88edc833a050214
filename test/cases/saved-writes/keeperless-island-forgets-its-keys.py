#!/usr/bin/env python3
"""An island with no keeper must take commands on the keys that it has written, also after a restart.

Two caches are cut off from their site's keepers, and save SET beds 12. Both are then
restarted with their disks. --control restarts one, and then the other.
"""

import asyncio
import signal

from lib.case import SetupError
from lib.relayed import run

NODES = {f"n{i}": ("hq", 32 - i) for i in range(5)}
PAIR = ["n3", "n4"]


async def test(mesh, control):
    infos = await mesh.up()
    if any(infos[n]["role"] != "cache" for n in PAIR):
        raise SetupError("the pair are not caches")
    mesh.split(PAIR)
    await asyncio.sleep(5)
    got = [await mesh.ask("n3", "SET", "beds", 12), await asyncio.sleep(2), await mesh.ask("n4", "GET", "beds")]
    if got != ["OK", None, "12"]:
        raise SetupError(f"the pair saved nothing: {got}")
    for group in [["n3"], ["n4"]] if control else [PAIR]:
        for n in group:
            await mesh.stop(n, signal.SIGTERM)
        for n in group:
            mesh.start(n)
        await asyncio.sleep(10)
    if await mesh.ask("n3", "SET", "other", 1) != "OK":
        raise SetupError("the pair has no host")
    got = [await mesh.ask("n3", "GET", "beds"), await mesh.ask("n4", "DECR", "beds")]
    return got != ["12", 11], f"GET and DECR of the island's own key gave {got}"


run(NODES, test)
