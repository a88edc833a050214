#!/usr/bin/env python3
"""A standby's dropped writes come back if the other nodes restart while it is off: a lock is granted twice, and saved decrements are undone.

Three nodes. The standby n1 stalls and is killed. App A's SET lock A NX, under ATOLL.ONCE, and SET beds 39 IFEQ 40 are UNCERTAIN.
App B then takes the lock and ten beds. n0 and n2 are stopped politely and started again. Then n1 is started, and A retries its ID.
With --control n0 and n2 keep running.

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
    mesh.cut = {("n1", "n0"), ("n1", "n2")}  # so that the kill surely comes between its sync and its answer
    a.send(TAKE, ("SET", "beds", 39, "IFEQ", 40))
    await asyncio.sleep(0.1)
    await mesh.stop("n1")
    mesh.split()
    first = [await a.reply(), await a.reply()]
    if not all(str(reply).startswith("UNCERTAIN") for reply in first):
        raise SetupError(f"the kill missed the writes: {first}")
    await mesh.settle()
    await asyncio.sleep(6)
    lock_b = await insist(b, "ATOLL.ONCE", "take-91c2", "SET", "lock", "B", "NX")
    for bed in range(10):
        left = await insist(b, "ATOLL.ONCE", f"bed-{bed}", "DECR", "beds")
    if not control:
        await asyncio.gather(mesh.stop("n0", signal.SIGTERM), mesh.stop("n2", signal.SIGTERM))
        mesh.start("n0")
        mesh.start("n2")
        await mesh.settle()
    mesh.start("n1")
    await asyncio.sleep(3)
    await mesh.settle()
    await asyncio.sleep(3)
    a = await mesh.connect("n2")
    lock_a, beds = await insist(a, *TAKE), int(await insist(a, "GET", "beds"))
    return lock_a == lock_b == "OK" or beds > left, (
        f"SET lock NX: B got {lock_b}, A's retry got {lock_a}. B's ten saved DECRs left {left} beds; since the standby returned there are {beds}"
    )


if __name__ == "__main__":
    run(NODES, test)
