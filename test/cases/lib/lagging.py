"""A camp behind a link that cannot carry hq's writes."""

import asyncio
import os
from time import monotonic as now

from lib.relayed import Mesh

THIN_BITS, QUEUE = 2e6, 0.1
UNANSWERED = 100  # The load writes ahead of its replies, which may wait for the camp.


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
        c.send(("SET", f"scan:{i % 5000}", os.urandom(4000).hex()))
        if i >= UNANSWERED:
            await c.reply()
        await asyncio.sleep(0.011)
