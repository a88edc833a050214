#!/usr/bin/env python3
"""A session's later saved SET must not give way to its own earlier one.

Three keepers and two caches. Another app loses a connection, takes on its IFLOST token as docs/retries.md says,
and writes the key. Our session then sets it to "first", moves to a cache with its token, and reads another key.
The two caches are cut off, and the session sets "second". --control has the other app lose no connection.
"""
import asyncio

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {"k0": ("s", 64), "k1": ("s", 32), "k2": ("s", 16), "c0": ("s", 2), "c1": ("s", 1)}


async def test(mesh, control):
    await mesh.up()
    await asyncio.sleep(3)
    other, here, there = await mesh.connect("k2"), await mesh.connect("k2"), await mesh.connect("c0")
    if not control:
        await other("ATOLL.SESSION", await mesh.ask("k2", "ATOLL.SESSION", "IFLOST"))
    steps = [await other("SET", "team", "other's"), await here("SET", "team", "first")]
    steps += [await there("ATOLL.SESSION", await here("ATOLL.SESSION")), await there("GET", "beds")]
    mesh.split(["c0", "c1"])
    while (await mesh.info("c0"))["members"] != "2":
        await asyncio.sleep(0.02)
    steps += [await there("SET", "team", "second")]
    if any(isinstance(s, Refusal) for s in steps):
        raise SetupError(steps)
    await asyncio.sleep(4)
    during = await there("GET", "team")
    mesh.split()
    await mesh.settle()
    after, losers = await there("GET", "team"), [c[1] for c in await there("ATOLL.CONFLICTS", "team")]
    if isinstance(after, Refusal):
        raise SetupError(after)
    return after != "second", f'the session saved "first" and then "second". It read {during!r} in the split and {after!r} after it; losers {losers}'


run(NODES, test)
