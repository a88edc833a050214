#!/usr/bin/env python3
"""Half-second stalls at the main site hand its office to a camp that is behind, and the main site stops for over 5 s.

hq's three nodes share a machine, which stalls for 0.5 s in every 0.8 s, in spells of 10 s. The camp is behind a satellite
(600 ms, 2 Mbit/s) that cannot carry all of hq's writes. With --control hq runs for 0.6 s between stalls.
"""

import asyncio
import os
import signal
from time import monotonic as now

from lib.locks import Apps
from lib.relayed import Mesh, run

HQ = ["hq0", "hq1", "hq2"]
NODES = {n: (n[:-1], 64 - i) for i, n in enumerate([*HQ, "camp0", "camp1"])}
THIN_BITS, QUEUE = 2e6, 0.1


def make_thin(mesh: Mesh) -> None:
    """Gives each way between the sites a rate and a drop-tail queue."""
    give = mesh.give
    free_at: dict[str, float] = {}

    def paced(a: str, b: str, packet: bytes) -> None:
        if a[:-1] == b[:-1]:
            give(a, b, packet)
            return
        done = max(free_at.get(a[:-1], 0), now()) + (len(packet) + 28) * 8 / THIN_BITS
        if done - now() < QUEUE:
            free_at[a[:-1]] = done
            asyncio.get_running_loop().call_later(done - now(), give, a, b, packet)

    mesh.give = paced


async def load(mesh: Mesh) -> None:
    c = await mesh.connect("hq1")
    for i in range(10**6):
        await c("SET", f"scan:{i % 5000}", os.urandom(3000).hex())
        await asyncio.sleep(0.01)


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    make_thin(mesh)
    await mesh.up()
    await asyncio.sleep(4)
    await mesh.settle()
    apps, epochs = Apps(mesh, ["hq1"], writer="hq1", reader="hq2"), {(await mesh.info("hq1"))["epoch"]}
    for _ in range(3):
        loader = asyncio.create_task(load(mesh))
        await asyncio.sleep(3)
        end = now() + 10
        while now() < end:
            for how, seconds in ((signal.SIGSTOP, 0.5), (signal.SIGCONT, 0.6 if control else 0.3)):
                for n in HQ:
                    mesh.procs[n].send_signal(how)
                await asyncio.sleep(seconds)
        loader.cancel()
        await asyncio.sleep(4)
        epochs.add((await mesh.info("hq1"))["epoch"])
        if apps.wait("hq1") > 5:
            break
        await asyncio.sleep(12)
    apps.twice()
    wait, unread = apps.wait("hq1"), max(b[0] - a[0] for a, b in zip(apps.reads, apps.reads[1:]))
    return wait > 5, f"hq went {wait:.1f} s with no write, and {unread:.1f} s with no read; epochs {sorted(epochs)}"


run(NODES, test, delay=lambda a, b: 0 if a[:-1] == b[:-1] else 0.3)
