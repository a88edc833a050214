#!/usr/bin/env python3
"""A site whose radio loses most packets must go on by a clean route through another site.

Three sites in a triangle, each 30 ms from the others. The radio between hq and the camp loses 75% of
its packets for 25 s. Both stay well joined to the depot. With --control that radio loses every packet.
"""

import asyncio
import os
import random
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {"hq0": ("hq", 32), "hq1": ("hq", 16), "camp0": ("camp", 4), "camp1": ("camp", 2), "depot0": ("depot", 4), "depot1": ("depot", 2)}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(3)
    await mesh.settle()
    done, refusals = {}, set()

    async def app(node, command):
        c, times = await mesh.connect(node), done.setdefault((node, command), [])
        for i in range(10**9):
            reply = await (c("SET", f"{node}:{i}", os.urandom(200).hex()) if command == "SET" else c("GET", "beds"))
            if isinstance(reply, Refusal):
                refusals.add(reply.split()[0])
            else:
                times.append(time.monotonic())
            await asyncio.sleep(0.02)

    apps = [asyncio.create_task(app(n, c)) for n in ("hq0", "hq1", "camp0", "depot0") for c in ("SET", "GET")]
    await asyncio.sleep(2)
    give, loss = mesh.give, 1 if control else 0.75

    def faded(sender, to, packet):
        if {NODES[sender][0], NODES[to][0]} != {"hq", "camp"} or random.random() >= loss:
            give(sender, to, packet)

    mesh.give, began = faded, time.monotonic()
    await asyncio.sleep(25)
    ended = time.monotonic()
    if any(a.done() for a in apps):
        raise SetupError("an app stopped")

    def gap(*key):
        times = [began] + [t for t in done[key] if t > began] + [ended]
        return max(b - a for a, b in zip(times, times[1:]))

    writes, reads = gap("camp0", "SET"), gap("camp0", "GET")
    return max(writes, reads) > 5, (
        f"the camp went {writes:.1f} s with no write saved and {reads:.1f} s with no read served, "
        f"and the depot {gap('depot0', 'SET'):.1f} s; refusals: {sorted(refusals)}"
    )


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.015)
