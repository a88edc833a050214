#!/usr/bin/env python3
"""A cache that has changed sides says that a key has no conflicts, on the connection to which it has just listed one.

Site c is away. Sites a and b get a conflict in a short split, and the key is set again. The cache lists the loser, and then moves to site c.
It refuses the key's history, until its app sets the key. With --control the cache moves to site b, which has the loser.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
from typing import Any

from lib.case import SetupError
from lib.relayed import Mesh, run
from lib.resp import AsyncConn, Refusal, as_map

A, B, C = ["a0", "a1"], ["b0", "b1"], ["c0", "c1"]
NODES = {n: (n[0], 32 - i) for i, n in enumerate(A + B + C)} | {"van": ("a", 4, "--role", "cache")}


async def insist(app: AsyncConn, *words: Any) -> Any:
    for _ in range(100):
        if not isinstance(reply := await app(*words), Refusal):
            return reply
        await asyncio.sleep(0.1)
    raise SetupError(f"{words}: {reply}")


async def losers(app: AsyncConn) -> Any:
    reply = await app("ATOLL.CONFLICTS", "beds")
    return reply if isinstance(reply, Refusal) else [as_map(entry)["value"] for entry in reply]


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    app, other = await mesh.connect("van"), await mesh.connect("b0")
    mesh.split(B, C)
    await asyncio.sleep(5)
    await insist(other, "SET", "beds", 35)
    await insist(app, "SET", "beds", 38)
    mesh.split(C)
    await mesh.settle(A + B + ["van"])
    await asyncio.sleep(3)
    await insist(app, "SET", "beds", 37)
    await asyncio.sleep(3)
    if (before := await losers(app)) != ["35"]:
        raise SetupError(f"no conflict: {before}")
    mesh.split(A, C if control else B)
    await asyncio.sleep(8)
    moved = await losers(app)
    await insist(app, "SET", "beds", 36)
    await asyncio.sleep(5)
    after = await losers(app)
    return after == [], f"one connection's ATOLL.CONFLICTS gave {before}, then {moved} after the move, and {after} after a SET"


if __name__ == "__main__":
    run(NODES, test)
