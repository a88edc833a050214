#!/usr/bin/env python3
"""A dropped tail still takes effect if its standby returns during an election: a lock is granted twice, and saved decrements are undone.

Three nodes. The standby n1 crashes, and app A's SET lock A NX and SET beds 39 IFEQ 40 are UNCERTAIN. The host n0 goes on
with n2, and app B takes the lock and ten beds. Then n2 is stopped politely, n1 is started, and so is n2. The host runs throughout.
With --control n1 is started before n2 is stopped.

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
    a, b = await mesh.connect("n0"), await mesh.connect("n0")
    await insist(a, "SET", "beds", 40)
    mesh.cut = {("n1", "n0"), ("n1", "n2")}  # it dies between its sync and its answer
    a.send(TAKE, ("SET", "beds", 39, "IFEQ", 40))
    await asyncio.sleep(0.15)
    await mesh.stop("n1")
    mesh.split()
    first = [await a.reply(), await a.reply()]
    if not all(str(reply).startswith("UNCERTAIN") for reply in first):
        raise SetupError(f"the crash missed the writes: {first}")
    await mesh.settle()
    await asyncio.sleep(6)
    lock_b = await insist(b, "ATOLL.ONCE", "take-91c2", "SET", "lock", "B", "NX")
    for bed in range(10):
        left = await insist(b, "ATOLL.ONCE", f"bed-{bed}", "DECR", "beds")
    if control:
        mesh.start("n1")
        await mesh.settle()
    await mesh.stop("n2", signal.SIGTERM)
    if not control:
        mesh.start("n1")
    await mesh.settle()
    mesh.start("n2")
    await mesh.settle()
    await asyncio.sleep(3)
    lock_a, beds = await insist(a, *TAKE), int(await insist(b, "GET", "beds"))
    return lock_a == lock_b == "OK" or beds > left, (
        f"SET lock NX: B got {lock_b}, A's retry got {lock_a}. B's ten saved DECRs left {left} beds; since the standby is back there are {beds}"
    )


if __name__ == "__main__":
    run(NODES, test)
