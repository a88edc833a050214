#!/usr/bin/env python3
"""One site's slow copy through a small gateway must not hold up another site's merge of two keys.

A gateway (a cache with room for 2 MiB) links hq, a camp and an outpost. The store has 12 MB. The outpost's link carries 1 Mbit/s,
and all others are fast. While the outpost's new keeper copies the store, the camp rejoins after a short split.
--control starts no node at the outpost.
"""

import asyncio
import base64
import os

from lib.case import now
from lib.relayed import Mesh, run

CAMP = ["c0", "c1"]
NODES = {"n0": ("hq", 32), "n1": ("hq", 31), "c0": ("camp", 16), "c1": ("camp", 15), "far": ("outpost", 8)}
NODES |= {"gateway": ("hill", 1, "--role", "cache", "--max-store-mib", "2")}
APART = {(a, b) for a in NODES for b in NODES if NODES[a][0] != NODES[b][0] and "gateway" not in (a, b)}
BYTES_A_SECOND = 125_000


def thin(mesh: Mesh) -> None:
    """Makes the link to the outpost slow, with a queue of 0.2 s."""
    give, free_at = mesh.give, 0.0

    def paced(sender: str, to: str, packet: bytes) -> None:
        nonlocal free_at
        if to != "far":
            give(sender, to, packet)
        elif free_at < now() + 0.2:
            free_at = max(free_at, now()) + len(packet) / BYTES_A_SECOND
            asyncio.get_running_loop().call_later(free_at - now(), give, sender, to, packet)

    mesh.give = paced


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    async def save(node: str, key: str, value: str) -> None:
        if (reply := await mesh.ask(node, "SET", key, value)) != "OK":
            raise RuntimeError(f"{node} gave {reply}")

    thin(mesh)
    await mesh.up(["n0", "n1", *CAMP])
    for i in range(230):
        await save("n0", f"photo:{i}", base64.b85encode(os.urandom(52000)).decode())
    await save("n0", "hq:beds", "old")
    await save("n0", "camp:beds", "old")
    mesh.start("gateway")
    await asyncio.sleep(3)
    mesh.cut = set(APART)
    await asyncio.sleep(10)
    await mesh.settle()
    mesh.split(CAMP)
    mesh.cut |= APART
    await asyncio.sleep(6)
    await save("n0", "hq:beds", "new")
    await save("c0", "camp:beds", "new")
    if not control:
        mesh.start("far")
    await asyncio.sleep(8)
    mesh.cut = set(APART)
    healed, reads = now(), {}
    while now() < healed + 45:
        await asyncio.sleep(1)
        reads = {(n, key): await mesh.ask(n, "GET", key) for n in ("n0", "c0") for key in ("hq:beds", "camp:beds")}
        if set(reads.values()) == {"new"}:
            break
    return now() > healed + 32, f"{now() - healed:.0f} s after the heal the reads are {reads}"


run(NODES, test, delay=lambda a, b: 0.005 * (NODES[a][0] != NODES[b][0]))
