#!/usr/bin/env python3
"""A break that a satellite bridges gives a second host, if the dish is at each site's smallest node.

Two sites of six nodes. The radio (40 ms) fails for good. A path of 600 ms between hq5 and camp5 works throughout.
An app at each site tries SET lock:i NX. hq also saves a count, which the camp reads. Up to three tries.
With --control the satellite joins each site's best node.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import sys

from lib.relayed import Mesh, run
from lib.twohosts import try_for_two_hosts

HQ, CAMP = [f"hq{i}" for i in range(6)], [f"camp{i}" for i in range(6)]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate(HQ + CAMP)}
BRIDGE = ("hq0", "camp0") if "--control" in sys.argv else ("hq5", "camp5")


def delay(a: str, b: str) -> float:
    return 0 if NODES[a][0] == NODES[b][0] else 0.3 if {a, b} == set(BRIDGE) else 0.02


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    async def once() -> str:
        mesh.split()
        await asyncio.sleep(11)
        await mesh.settle()
        mesh.split(CAMP)
        mesh.cut -= {BRIDGE, BRIDGE[::-1]}
        await asyncio.sleep(14)
        return "in a bridged break"

    return await try_for_two_hosts(mesh, once)


if __name__ == "__main__":
    run(NODES, test, delay=delay)
