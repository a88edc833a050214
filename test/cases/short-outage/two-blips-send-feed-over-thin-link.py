#!/usr/bin/env python3
"""Two brief drop-outs of a good radio send the feed round a thin link, and the site stops for over 5 s.

hq and camp share a radio of 40 ms. Each also reaches an outpost, over 2 Mbit/s and 150 ms. Apps at hq write about
4 Mbit/s. The radio drops out for 0.3 s, once in 3 s, three times. With --control it does so only once.
"""

import asyncio
import os
from time import monotonic as now

from lib.locks import Apps
from lib.relayed import Mesh, run

HQ, CAMP = ["hq0", "hq1"], ["camp0", "camp1"]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate([*HQ, *CAMP, "post0"])}
RADIO = {pair for a in HQ for b in CAMP for pair in ((a, b), (b, a))}
THIN_BITS, QUEUE = 2e6, 0.1


def delay(a: str, b: str) -> float:
    return 0 if a[:-1] == b[:-1] else 0.02 if (a, b) in RADIO else 0.075


def make_thin(mesh: Mesh) -> None:
    """Gives each way to and from the outpost a rate and a drop-tail queue."""
    give = mesh.give
    free_at: dict[tuple[str, str], float] = {}

    def paced(a: str, b: str, packet: bytes) -> None:
        if "post0" not in (a, b):
            give(a, b, packet)
            return
        way = (a[:-1], b[:-1])
        done = max(free_at.get(way, 0), now()) + (len(packet) + 28) * 8 / THIN_BITS
        if done - now() < QUEUE:
            free_at[way] = done
            asyncio.get_running_loop().call_later(done - now(), give, a, b, packet)

    mesh.give = paced


async def load(mesh: Mesh) -> None:
    c = await mesh.connect("hq1")
    began = now()
    for i in range(10**6):
        await c("SET", f"scan:{i % 5000}", os.urandom(4000).hex())
        await asyncio.sleep(began + i / 80 - now())


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    make_thin(mesh)
    await mesh.up()
    await asyncio.sleep(4)
    await mesh.settle()
    apps, loader = Apps(mesh, ["camp1"], writer="hq1", reader="camp1"), asyncio.create_task(load(mesh))
    await asyncio.sleep(3)
    for _ in range(1 if control else 3):
        mesh.cut = RADIO
        await asyncio.sleep(0.3)
        mesh.cut = set()
        await asyncio.sleep(2.7)
    await asyncio.sleep(20)
    loader.cancel()
    apps.twice()
    reads = [at for at, _ in apps.reads] + [now()]
    wait, unread = apps.wait("camp1"), max(b - a for a, b in zip(reads, reads[1:]))
    return wait > 5, f"camp1 went {wait:.1f} s with no write, and {unread:.1f} s with no read; oldest miss {apps.stale():.1f} s"


run(NODES, test, delay=delay)
