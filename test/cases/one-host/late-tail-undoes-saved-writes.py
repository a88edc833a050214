#!/usr/bin/env python3
"""One pause of the standby, with no split, grants a lock twice and undoes saved decrements.

Three nodes. The standby is paused. App A, on n2, sends SET lock A NX under ATOLL.ONCE, and SET beds 39 IFEQ 40: both are UNCERTAIN.
6 s later app B, on n0, takes the lock and ten beds. The standby wakes, and A retries its ID. A kill and a restart do the same.
With --control A writes only once the standby has been replaced.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import signal
from typing import Any

from lib.relayed import Mesh, run
from lib.resp import AsyncConn, Refusal

NODES = {"n0": ("hq", 32), "n1": ("hq", 16), "n2": ("hq", 8)}
TAKE = ("ATOLL.ONCE", "take-7f3a", "SET", "lock", "A", "NX")


async def insist(app: AsyncConn, *words: Any) -> Any:
    """Only for commands that are safe to repeat."""
    for _ in range(100):
        if not isinstance(reply := await app(*words), Refusal):
            return reply
        await asyncio.sleep(0.1)
    raise RuntimeError(f"{words}: {reply}")


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(3)
    if ((roles := (await mesh.settle())["n0"])["host"], roles["standby"]) != ("n0", "n1"):
        raise RuntimeError("other leaders than planned")
    a, b = await mesh.connect("n2"), await mesh.connect("n0")
    await insist(a, "SET", "beds", 40)
    mesh.procs["n1"].send_signal(signal.SIGSTOP)
    if control:
        await mesh.settle(["n0", "n2"])
    a.send(TAKE, ("SET", "beds", 39, "IFEQ", 40))
    first = [await a.reply(), await a.reply()]
    if not control and not all(str(reply).startswith("UNCERTAIN") for reply in first):
        raise RuntimeError(f"the pause missed the writes: {first}")
    await mesh.settle(["n0", "n2"])
    await asyncio.sleep(6)
    lock_b = await insist(b, "ATOLL.ONCE", "take-91c2", "SET", "lock", "B", "NX")
    for bed in range(10):
        left = await insist(b, "ATOLL.ONCE", f"bed-{bed}", "DECR", "beds")
    mesh.procs["n1"].send_signal(signal.SIGCONT)
    await asyncio.sleep(3)
    await mesh.settle()
    await asyncio.sleep(3)
    lock_a, beds = await insist(a, *TAKE), int(await insist(b, "GET", "beds"))
    return lock_a == lock_b == "OK" or beds > left, (
        f"A first got {[str(r)[:9] for r in first]}. SET lock NX: B got {lock_b}, A's retry got {lock_a}. "
        f"B's ten saved DECRs left {left} beds; since the standby woke there are {beds}"
    )


if __name__ == "__main__":
    run(NODES, test, lambda a, b: 0)
