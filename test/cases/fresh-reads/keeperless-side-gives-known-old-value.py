#!/usr/bin/env python3
"""A cache that drifts over to an island with no keeper serves a value that its own island replaced long before.

One site of seven. Two caches are cut off, and save SET beds 12. The rest then save SET beds 5. 10 s later a third cache,
which has been with the rest throughout, drifts over to the two, and is read. With --control a keeper is with the two.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import asyncio

from lib.case import now
from lib.relayed import Mesh, run
from lib.resp import Refusal

NODES = {f"n{i}": ("hq", 32 - i) for i in range(7)}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    await mesh.up()
    await asyncio.sleep(4)
    infos = await mesh.settle()
    if any(infos[n]["role"] != "cache" for n in ("n4", "n5", "n6")):
        raise RuntimeError("too few caches")
    strays = ["n4", "n5"] + ["n2"] * control
    mesh.split(strays)
    await asyncio.sleep(6)
    for node, beds in ("n4", 12), ("n0", 5):
        if (reply := await mesh.ask(node, "SET", "beds", beds)) != "OK":
            raise RuntimeError(f"a write failed: {reply}")
        await asyncio.sleep(0.5)
    await asyncio.sleep(10)
    mesh.split([*strays, "n6"])
    replies, end = set(), now() + 10
    while now() < end:
        reply = await mesh.ask("n6", "GET", "beds")
        replies.add("refused" if isinstance(reply, Refusal) else str(reply))
        await asyncio.sleep(0.1)
    return "12" in replies, f"5 was saved, after 12, in the cache's own island 10 s before its split; it answered {sorted(replies)}"


if __name__ == "__main__":
    run(NODES, test, lambda a, b: 0)
