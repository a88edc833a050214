#!/usr/bin/env python3
"""A standby that returns as the host takes over its own dropped writes: a lock is granted twice, and saved decrements are undone.

Three nodes. The standby n1 is paused. App A's SET lock A NX, under ATOLL.ONCE, and SET beds 39 IFEQ 40 are UNCERTAIN.
App B then takes the lock and ten beds. The host n0 is killed. n1 wakes 3 s later, and A retries its ID on the same connection.
With --control n1 wakes before n0 is killed.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import signal

from lib.case import SetupError
from lib.relayed import Mesh, run
from lib.tails import insist

NODES = {"n0": ("hq", 32), "n1": ("hq", 16), "n2": ("hq", 8)}
TAKE = ("ATOLL.ONCE", "take-7f3a", "SET", "lock", "A", "NX")


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(3)
    if ((roles := (await mesh.settle())["n0"])["host"], roles["standby"]) != ("n0", "n1"):
        raise SetupError("other leaders than planned")
    a, b = await mesh.connect("n2"), await mesh.connect("n0")
    await insist(a, "SET", "beds", 40)
    mesh.procs["n1"].send_signal(signal.SIGSTOP)
    await asyncio.sleep(0.02)
    a.send(TAKE, ("SET", "beds", 39, "IFEQ", 40))
    first = [await a.reply(), await a.reply()]
    if not all(str(reply).startswith("UNCERTAIN") for reply in first):
        raise SetupError(f"the pause missed the writes: {first}")
    await mesh.settle(["n0", "n2"])
    await asyncio.sleep(6)
    lock_b = await insist(b, "ATOLL.ONCE", "take-91c2", "SET", "lock", "B", "NX")
    for bed in range(10):
        left = await insist(b, "ATOLL.ONCE", f"bed-{bed}", "DECR", "beds")
    if control:
        mesh.procs["n1"].send_signal(signal.SIGCONT)
        await asyncio.sleep(3)
    await mesh.stop("n0")
    await asyncio.sleep(3)
    mesh.procs["n1"].send_signal(signal.SIGCONT)
    await asyncio.sleep(5)
    mesh.start("n0")
    await asyncio.sleep(3)
    await mesh.settle()
    lock_a, beds = await insist(a, *TAKE), int(await insist(a, "GET", "beds"))
    return lock_a == lock_b == "OK" or beds > left, (
        f"SET lock NX: B got {lock_b}, A's retry got {lock_a}. B's ten saved DECRs left {left} beds; since the standby returned there are {beds}"
    )


if __name__ == "__main__":
    run(NODES, test)
