#!/usr/bin/env python3
"""A keeper that the store has outgrown, and that links two sites, must read what the others read 30 s after a heal.

The relay has room for 1 MiB. While it is cut off, hq changes a key and grows the store to 3 MiB.
The camp reaches hq only through the relay. --control adds nothing to the store.
"""

import asyncio

from lib.case import SetupError
from lib.relayed import Mesh, run

NODES = {"n0": ("hq", 32), "n1": ("hq", 31), "relay": ("hill", 2, "--max-store-mib", "1"), "far0": ("camp", 16), "far1": ("camp", 15)}
APART = {pair for a in ("n0", "n1") for b in ("far0", "far1") for pair in ((a, b), (b, a))}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    mesh.cut = set(APART)
    await mesh.up()
    if await mesh.ask("n0", "SET", "beds", 1) != "OK":
        raise SetupError("nothing was saved")
    await asyncio.sleep(1)
    mesh.split(["relay"])
    mesh.cut |= APART
    await asyncio.sleep(5)
    for key, value in [("beds", "2")] + [(f"photo:{i}", "x" * 60000) for i in range(0 if control else 55)]:
        if await mesh.ask("n0", "SET", key, value) != "OK":
            raise SetupError("hq saved nothing")
    mesh.cut = set(APART)
    await asyncio.sleep(35)
    first = {n: await mesh.ask(n, "GET", "beds") for n in NODES}
    await asyncio.sleep(25)
    last = await mesh.ask("relay", "GET", "beds")
    return set(first.values()) != {"2"}, f"35 s after the heal GET gave {first}; at 60 s the relay gave {last!r}"


run(NODES, test)
