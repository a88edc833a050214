#!/usr/bin/env python3
"""An ATOLL.ONCE increment that a cache answered UNCERTAIN counts twice when it is sent again on the same connection.

Three keepers and a cache. The standby n1 is paused, so the app's write waits for the next epoch. Both leaders of that epoch, n0 and n2,
are killed when only its standby n2 has the write. n1 wakes and n0 is started. The app sends its ID again, and then n2 is started.
With --control the app sends its write only once the next epoch has opened.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import os
import signal
import time

from lib.case import SetupError
from lib.relayed import Mesh, run

NODES = {"n0": ("hq", 32), "n1": ("hq", 16), "n2": ("hq", 8), "c": ("hq", 4, "--role", "cache")}
KEY = os.urandom(400).hex()  # long, so that its packets can be told by their size
COUNT = ("ATOLL.ONCE", "count-7f3a", "INCR", KEY)


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(3)
    infos = await mesh.settle()
    if (infos["n0"]["host"], infos["n0"]["standby"], infos["c"]["role"]) != ("n0", "n1", "cache"):
        raise SetupError("other roles than planned")
    app, other = await mesh.connect("c"), await mesh.connect("n0")
    proposed, give = asyncio.Event(), mesh.give
    burst: list[tuple[float, int]] = []  # an idle link cuts the proposal in two

    def watch(sender: str, to: str, packet: bytes) -> None:
        if (sender, to) == ("n0", "n2") and len(packet) > len(KEY) / 2:
            burst[:] = [(at, size) for at, size in burst[-1:] if at > time.monotonic() - 0.01] + [(time.monotonic(), len(packet))]
            if len(KEY) < sum(size for _, size in burst) < len(KEY) + 350:
                proposed.set()
        give(sender, to, packet)

    mesh.procs["n1"].send_signal(signal.SIGSTOP)
    other.send(("SET", "note", "1"))
    if control:
        await mesh.settle(["n0", "n2", "c"])
    await asyncio.sleep(0.25)
    mesh.give = watch
    app.send(COUNT)
    await asyncio.wait_for(proposed.wait(), 3)
    await mesh.stop("n0")
    await asyncio.sleep(0.05)
    await mesh.stop("n2")
    if not str(first := await app.reply()).startswith("UNCERTAIN"):
        raise SetupError(f"the kills missed the write: {first}")
    mesh.procs["n1"].send_signal(signal.SIGCONT)
    mesh.start("n0")
    await mesh.settle()
    for _ in range(10):
        if (second := await app(*COUNT)) == 1:
            break
        await asyncio.sleep(0.3)
    mesh.start("n2")
    await asyncio.sleep(3)
    await mesh.settle()
    await asyncio.sleep(2)
    third, total = await app(*COUNT), await app("GET", KEY)
    return total == "2", f"one ID on one connection got UNCERTAIN, then {str(second)[:9]}, then {third}; the counter is {total}"


if __name__ == "__main__":
    run(NODES, test, delay=lambda a, b: 0.01)
