#!/usr/bin/env python3
"""A break of under 2 s must give no second host, even if it ends on a satellite that only each site's smallest node has.

Two sites of six nodes. The radio (40 ms) fails for good. 1.95 s later a path of 700 ms between hq5 and camp5 works.
The apps are those of one-host/satellite-bridge-two-hosts. Up to three tries. With --control the path works after 1 s.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio

from lib.relayed import Mesh, run
from lib.twohosts import try_for_two_hosts

NODES = {f"{site}{i}": (site, ram - i) for site, ram in (("hq", 64), ("camp", 32)) for i in range(6)}
DISH = {("hq5", "camp5"), ("camp5", "hq5")}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    gap = 1 if control else 1.95

    async def once() -> str:
        mesh.cut = set(DISH)
        await asyncio.sleep(11)
        await mesh.settle()
        mesh.split([n for n in NODES if n.startswith("camp")])
        await asyncio.sleep(gap)
        mesh.cut -= DISH
        await asyncio.sleep(10)
        return f"after a break of {gap} s"

    return await try_for_two_hosts(mesh, once)


if __name__ == "__main__":
    run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.35 if (a, b) in DISH else 0.02)
