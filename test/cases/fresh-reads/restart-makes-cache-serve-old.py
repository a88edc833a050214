#!/usr/bin/env python3
"""A cache that refuses a value as too old serves it after a polite restart.

One site of six. The third keeper is cut off. The rest save SET beds 5 over 12. 10 s later a cache drifts over to
that keeper, and rightly refuses beds. It is then restarted. With --control it is not.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import signal

from lib.case import now
from lib.relayed import Mesh, run
from lib.resp import Refusal

NODES = {f"n{i}": ("hq", 32 - i) for i in range(6)}


async def answers(mesh: Mesh, seconds: float) -> set[str]:
    replies, end = set(), now() + seconds
    while now() < end:
        reply = await mesh.ask("n5", "GET", "beds")
        replies.add("refused" if isinstance(reply, Refusal) else str(reply))
        await asyncio.sleep(0.1)
    return replies


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(4)
    if (await mesh.settle())["n5"]["role"] != "cache" or await mesh.ask("n0", "SET", "beds", 12) != "OK":
        raise RuntimeError("n5 is not a cache, or the first write failed")
    await asyncio.sleep(1)
    mesh.split(["n2"])
    await asyncio.sleep(3)
    if await mesh.ask("n0", "SET", "beds", 5) != "OK":
        raise RuntimeError("the second write failed")
    await asyncio.sleep(10)
    mesh.split(["n2", "n5"])
    if (before := await answers(mesh, 8)) != {"refused"}:
        raise RuntimeError(f"before the restart it answered {before}")
    if not control:
        await mesh.stop("n5", signal.SIGTERM)
        mesh.start("n5")
        await asyncio.sleep(1)
    after = await answers(mesh, 10)
    return "12" in after, f"5 was saved in the cache's own island 10 s before its split. It refused beds for 8 s, and then answered {sorted(after)}"


if __name__ == "__main__":
    run(NODES, test, lambda a, b: 0)
