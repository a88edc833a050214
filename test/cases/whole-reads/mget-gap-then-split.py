#!/usr/bin/env python3
"""MGET must never show half of an MSET while no merge runs, also in a split that began while its keeper had a gap.

An app at hq runs MSET a 1 b 1 on a new pair, and 0.1 s later INCR b. So a pair is only ever (nil, nil), (1, 1) or (1, 2).
The camp's gateway is killed. Just as new writes reach the camp again, its link to hq breaks for good.
Five seconds later an app at the camp reads all pairs, together and one by one. The camp cannot have the missing half, so it may
refuse keys, but only where it shows a write to one and lacks an earlier write that may have been to another. Some pair must really be torn.
With --control the link breaks 2 s later.
"""

import asyncio
import time

from lib.case import SetupError
from lib.relayed import run
from lib.resp import Refusal

NODES = {"hq0": ("hq", 64), "hq1": ("hq", 32), "hq2": ("hq", 16), "camp0": ("camp", 8), "camp1": ("camp", 4), "camp2": ("camp", 2)}
LEGAL = [[None, None], ["1", "1"], ["1", "2"]]
ONE_WAY = 0.15  # New writes come a round trip ahead of the gap, less up to 0.1 s for which they wait for a train and a sync.


def ahead(writes, alone):
    """The pairs whose b was incremented after a write that the camp lacks, and whose a was not set after that write."""
    shown = [alone[i][0] == "1" if kind == "mset" else alone[i][1] == "2" for kind, i in writes]
    place = {write: n for n, write in enumerate(writes)}
    incremented = {i: n for (kind, i), n in place.items() if kind == "incr" and shown[n]}
    return {i for i, n in incremented.items() if not all(shown[place.get(("mset", i), 0) : n])}, shown != sorted(shown, reverse=True)


async def shows_increment(node, pairs):
    node.send(*[("ATOLL.PEEK", f"b:{i}") for i in pairs])
    return "2" in [(await node.reply())[1] for _ in pairs]


async def test(mesh, control):
    give = mesh.give
    mesh.give = lambda a, b, packet: (a, b) in mesh.cut or give(a, b, packet)  # A break also loses what is on its way.
    await mesh.up()
    last, log, torn = 0, [], 0

    async def write():
        nonlocal last
        c, check, saved = await mesh.connect("hq0"), await mesh.connect("hq0"), []
        replies = asyncio.create_task(c.reader.read())  # It awaits no OK, since that would wait until the gap is filled.
        while not replies.done():
            last += 1
            log.append(("mset", last))
            c.send(("MSET", f"a:{last}", 1, f"b:{last}", 1, "last", last))
            saved.append((time.monotonic(), last))
            while saved and saved[0][0] < time.monotonic() - 0.1:
                if await check("GET", f"b:{(pair := saved.pop(0)[1])}") == "1":
                    log.append(("incr", pair))
                    c.send(("INCR", f"b:{pair}"))
            await asyncio.sleep(0.01)

    app = asyncio.create_task(write())
    for attempt in (1, 2, 3):  # After that, camp0 is held down, and is no longer the gateway.
        await asyncio.sleep(3)
        c, first, began = await mesh.connect("camp2"), last, len(log)
        gateway = await mesh.connect("camp1")  # It gets new writes first. A keeper behind it may get them only with the gap.
        await mesh.stop("camp0")
        await asyncio.sleep(0.1)
        seen = int((await gateway("ATOLL.PEEK", "last"))[1])
        while not await shows_increment(gateway, range(seen + 1, last + 1)):
            await asyncio.sleep(0.002)
        if control or torn:  # Once a pair has been torn, let a part of the gap come.
            await asyncio.sleep(2 if control else ONE_WAY * attempt / 2)
        mesh.split(["hq0", "hq1", "hq2"])
        pairs = range(first, last + 1)
        await asyncio.sleep(5)
        values = await c("MGET", *[k for i in pairs for k in (f"a:{i}", f"b:{i}")])
        if app.done() or control and isinstance(values, Refusal):
            raise SetupError(f"no answer: {values}")
        alone = {i: [await c("GET", f"a:{i}"), await c("GET", f"b:{i}")] for i in range(1, pairs.stop)}
        if any(isinstance(value, Refusal) for pair in alone.values() for value in pair):
            return True, f"at attempt {attempt}, a key was refused by itself"
        may_refuse, gap = ahead([write for write in log[began:] if write[1] in alone], alone)
        torn += sum(alone[i] not in LEGAL for i in pairs)
        if isinstance(values, Refusal) and not gap:
            return True, f"at attempt {attempt}, all pairs together were refused, with no write missing: {values}"
        shown = [] if isinstance(values, Refusal) else [(i, values[2 * j : 2 * j + 2]) for j, i in enumerate(pairs)]
        for i in pairs:
            if not isinstance(pair := await c("MGET", f"a:{i}", f"b:{i}"), Refusal):
                shown.append((i, pair))
            elif i not in may_refuse:
                return True, f"at attempt {attempt}, pair {i} was refused, though it is in step: {pair}"
        if odd := [(i, pair) for i, pair in shown if pair not in LEGAL]:
            return True, f"at attempt {attempt}, 5 s into the split, {len(odd)} pairs were in a state that never existed, such as {odd[0]}"
        if other := [(i, pair, alone[i]) for i, pair in shown if pair != alone[i]]:
            return True, f"at attempt {attempt}, with no write, MGET and GET differ: {other[0]}"
        mesh.split()
        mesh.start("camp0")
        await mesh.settle()
    if not (control or torn):
        raise SetupError("no split left half of an MSET at the camp")
    return False, f"every pair was in a state that it had had, and {torn} torn ones were refused"


run(NODES, test, delay=lambda a, b: 0 if NODES[a][0] == NODES[b][0] else ONE_WAY)
