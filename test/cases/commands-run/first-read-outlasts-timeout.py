#!/usr/bin/env python3
"""With no fault, a keeper whose lease is good must answer a new connection's first read within its --timeout, and serve it soon.

Site b is 600 ms from its host, and its nodes run with --timeout 500ms. An app there connects, reads one key and closes, ten times.
No proof can come in that time, so a first read may get STALE. The second on its connection must then be served.
The control keeps one connection, which has read before.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio
import time

from lib.relayed import Mesh, run

NODES = {"a0": ("a", 64), "a1": ("a", 32), "b0": ("b", 8, "--timeout", "500ms"), "b1": ("b", 8, "--timeout", "500ms")}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await mesh.ask("a0", "SET", "beds", "7")
    kept = await mesh.connect("b1")
    await kept("GET", "beds")
    await asyncio.sleep(6)
    replies, slowest = [], 0.0
    for _ in range(10):
        connection = kept if control else await mesh.connect("b1")
        for _ in range(1 if control else 2):
            began = time.monotonic()
            reply = await connection("GET", "beds")
            slowest = max(slowest, time.monotonic() - began)
            if not str(reply).startswith("STALE"):
                break
            await asyncio.sleep(0.2)
        replies.append(reply)
        await asyncio.sleep(0.2)
    served = replies.count("7")
    return served < 10 or slowest > 0.55, f"{served} of 10 reads were served, the slowest answer took {slowest:.2f} s: {set(replies)}"


run(NODES, test, delay=lambda a, b: 0 if a[0] == b[0] else 0.3)
