#!/usr/bin/env python3
"""A standby discards a tail that it has already reported to another island. That island then refuses all reads, for good.

hq (h, s, x) and the camp (c, d) are split. The standby s is paused with one write in its tail, and h goes on with x. s then moves:
it meets the camp for an instant (until c opens an epoch), is alone for 1.5 s, meets hq for an instant, and stays at the camp.
45 s later the camp, which has been steady since, must serve reads. With --control the write comes after s has been replaced.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import signal
from pathlib import Path

from lib.case import SetupError
from lib.relayed import Mesh, run
from lib.resp import Refusal

NODES = {"h": ("hq", 64), "c": ("camp", 48), "d": ("camp", 40), "s": ("hq", 32), "x": ("hq", 16)}
HQ, CAMP = ["h", "x"], ["c", "d"]


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    give = mesh.give
    mesh.give = lambda a, b, packet: (a, b) in mesh.cut or give(a, b, packet)  # a cut also loses what is on its way

    def epochs(node: str) -> int:
        return Path(mesh.dir, node + ".log").read_text().count("following epoch")

    async def meet(*apart: list[str], until: str) -> None:
        before = epochs(until)
        mesh.split(*apart)
        while epochs(until) == before:
            await asyncio.sleep(0.002)

    await mesh.up()
    await asyncio.sleep(3)
    await mesh.settle()
    mesh.split(CAMP)
    await asyncio.sleep(5)
    await mesh.settle(CAMP)
    if (await mesh.settle([*HQ, "s"]))["h"]["standby"] != "s" or await mesh.ask("x", "SET", "beds", 40) != "OK":
        raise SetupError("another standby than planned")
    app = await mesh.connect("x")
    mesh.procs["s"].send_signal(signal.SIGSTOP)
    if control:
        await mesh.settle(HQ)
    await app("SET", "beds", 39)
    await mesh.settle(HQ)
    await asyncio.sleep(3)
    mesh.split(HQ, ["s"])
    mesh.procs["s"].send_signal(signal.SIGCONT)
    await asyncio.sleep(3)
    await meet(HQ, until="c")
    mesh.split(HQ, ["s"])
    await asyncio.sleep(1.5)
    await meet(CAMP, until="s")
    mesh.split(HQ)
    await asyncio.sleep(45)
    replies = {n: await mesh.ask(n, "GET", "beds") for n in [*CAMP, "s"]}
    return any(isinstance(r, Refusal) for r in replies.values()), f"45 s after the last fault, GET beds at the camp gave {replies}"


if __name__ == "__main__":
    run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else 0.04)
