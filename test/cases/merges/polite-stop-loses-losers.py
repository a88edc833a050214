#!/usr/bin/env python3
"""Listed losers must outlast a polite stop in a merge.

Seven keepers split twice and heal. As soon as the merge reaches them, the four that list the losers get SIGTERM
(a site's orderly shutdown), and are started again. There are 200 losers of 8 KB, and the host is
240 ms away, there and back. The control stops no node.
"""
import asyncio
import os
import signal

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {f"a{i}": ("a", ram, "--role", "keeper") for i, ram in enumerate((64, 32, 16, 8, 6, 4, 2))}
KEYS = [f"report:{i}" for i in range(200)]


def nodes(*numbers):
    return [f"a{n}" for n in numbers]


async def until(what, test):
    for _ in range(2000):
        if await test():
            return
        await asyncio.sleep(0.01)
    raise SetupError(what)


async def gives(mesh, node, want, *words):
    return await mesh.ask(node, *words) == want


async def put(mesh, node, value):
    for at in range(0, len(KEYS), 20):
        pairs = [w for k in KEYS[at : at + 20] for w in (k, value + os.urandom(4000 * (value == "x")).hex())]
        await until("no write", lambda: gives(mesh, node, "OK", "MSET", *pairs))


async def listed(mesh, node):
    c = await mesh.connect(node)
    c.send(*[("ATOLL.CONFLICTS", k) for k in KEYS])
    replies = [await c.reply() for _ in KEYS]
    return -1 if any(isinstance(r, Refusal) for r in replies) else sum(any(e[1][0] == "x" for e in r) for r in replies)


async def test(mesh, control):
    await mesh.up()
    mesh.split(nodes(0, 1), nodes(2, 3, 4))
    await asyncio.sleep(5)
    await put(mesh, "a2", "x")
    await asyncio.sleep(2)
    await put(mesh, "a5", "y")
    mesh.split(nodes(0, 1, 2))

    async def lists():
        return await listed(mesh, "a3") == len(KEYS)

    await until("no conflicts", lists)
    await asyncio.sleep(4)
    await put(mesh, "a2", "z")
    mesh.split()
    await until("no merge", lambda: gives(mesh, "a3", "z", "GET", KEYS[0]))
    down = [] if control else nodes(3, 4, 5, 6)
    await asyncio.gather(*[mesh.stop(n, signal.SIGTERM) for n in down])
    for n in down:
        mesh.start(n)
    await mesh.settle()
    await asyncio.sleep(6)
    after = {n: await listed(mesh, n) for n in NODES}
    return 0 <= max(after.values()) < len(KEYS), f"a3 listed {len(KEYS)} losers; after the restart the nodes list {after}"


run(NODES, test, delay=lambda a, b: 0.12 * ((a < "a3") != (b < "a3")))
