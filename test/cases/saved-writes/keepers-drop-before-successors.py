#!/usr/bin/env python3
"""A site must not give up its copies before the nodes that replace its keepers have theirs.

hq has two nodes and camp three keepers, with 32 Mbit/s Wi-Fi, an 8 Mbit/s radio between them, and 18 MB in the store.
Three larger nodes are added at camp. 10 s later the radio drops. --control adds three smaller nodes instead.
It fails if camp is short of keepers by then. In about one run of three it has none, and refuses all through the split.
"""
import asyncio
import base64
import os
import sys

from lib.case import SetupError
from lib.paced import limit_links
from lib.relayed import run
from lib.resp import Refusal

NEW = 1 if "--control" in sys.argv else 16
NODES = {"hq0": ("hq", 64), "hq1": ("hq", 32), **{f"old{i}": ("camp", 4) for i in range(3)}, **{f"new{i}": ("camp", NEW) for i in range(3)}}
CAMP = [n for n in NODES if NODES[n][0] == "camp"]


async def test(mesh, control):
    await mesh.up([n for n in NODES if not n.startswith("new")])
    c = await mesh.connect("hq0")
    for i in range(0, 24_000, 100):
        if await c("MSET", *[w for k in range(i, i + 100) for w in (f"k{k}", base64.b64encode(os.urandom(750)).decode())]) != "OK":
            raise SetupError("the load was refused")
    await c("SET", "beds", 12)
    await asyncio.sleep(2)
    if {(await mesh.info(n))["keys"] for n in mesh.procs} != {"24001"}:
        raise SetupError("the keepers lack the keys")
    limit_links(mesh)
    for n in CAMP[3:]:
        mesh.start(n)
    await asyncio.sleep(10)
    keepers = [n for n in CAMP if (await mesh.info(n))["role"] == "keeper"]
    on_disk = sum(os.path.getsize(os.path.join(mesh.dir, n, f)) for n in CAMP for f in os.listdir(os.path.join(mesh.dir, n)))
    mesh.split(CAMP)
    await asyncio.sleep(8)
    reads = await asyncio.gather(*[mesh.ask(n, "GET", "beds") for n in CAMP])
    writes = await asyncio.gather(*[mesh.ask(n, "DECR", "beds") for n in CAMP])
    refused = [r for r in reads + writes if isinstance(r, Refusal)]
    return len(keepers) < 3 or bool(refused), (
        f"10 s after three nodes were added, camp had keepers {keepers} and {on_disk >> 20} MiB on its disks. "
        f"In a split, {len(refused)} of 12 GETs and DECRs were refused: {refused[:1]}"
    )


run(NODES, test)
