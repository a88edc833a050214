#!/usr/bin/env python3
"""While a site is away, a host that stalls for 1.1 s now and then stops its island for as long as that goes on.

hq has four nodes. A camp of two has been cut off for 6 s. hq's host and standby (one machine's two
processes, say) stop for 1.1 s and run for 1.5 s, in turn. hq2 and hq3 have no fault, and must save a write in every 5 s.
With --control the camp stays in reach.
"""

import asyncio
import signal
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {f"hq{i}": ("hq", 64 - i) for i in range(4)} | {"camp0": ("camp", 4), "camp1": ("camp", 2)}
STALL, RUN, ROUNDS = 1.1, 1.5, 9


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(4)
    if (await mesh.settle())["hq2"]["host"] != "hq0":
        raise SetupError("hq0 is not the host")
    if not control:
        mesh.split(["camp0", "camp1"])
    await asyncio.sleep(6)
    done, refusals = {"SET": [], "GET": []}, {}

    async def app(*command):
        c = await mesh.connect("hq2")
        while True:
            if isinstance(reply := await c(*command), Refusal):
                refusals[command[0]] = reply
            else:
                done[command[0]].append(time.monotonic())
            await asyncio.sleep(0.05)

    apps = [asyncio.create_task(app("SET", "beds", "1")), asyncio.create_task(app("GET", "beds"))]
    await asyncio.sleep(1)
    if not all(done.values()):
        raise SetupError("hq does not serve")
    began = time.monotonic()
    for _ in range(ROUNDS):
        for how, seconds in (signal.SIGSTOP, STALL), (signal.SIGCONT, RUN):
            for node in "hq0", "hq1":
                mesh.procs[node].send_signal(how)
            await asyncio.sleep(seconds)
    ended = time.monotonic()
    if any(a.done() for a in apps):
        raise SetupError("an app stopped")

    def gap(command):
        times = [began] + [t for t in done[command] if t > began] + [ended]
        return max(b - a for a, b in zip(times, times[1:]))

    return gap("SET") > 5, (
        f"in {ended - began:.0f} s, hq2 went {gap('SET'):.1f} s with no write saved and {gap('GET'):.1f} s with no read served. "
        + refusals.get("SET", "")
    )


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.02)
