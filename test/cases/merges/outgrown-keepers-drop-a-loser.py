#!/usr/bin/env python3
"""A loser that only a site of small keepers lists must stay in the history when the store outgrows them in a split.

The camp lists 35. hq had only that value, replaces it, and grows the store to 3 MiB. The camp has room for 1 MiB.
--control adds nothing to the store.
"""

import asyncio

from lib.case import SetupError
from lib.relayed import Mesh, run
from lib.resp import Refusal

HQ, CAMP = ["n0", "n1"], ["c0", "c1"]
NODES = {"n0": ("hq", 32), "n1": ("hq", 31)} | {n: ("camp", 4 - i, "--max-store-mib", "1") for i, n in enumerate([*CAMP, "c2", "c3"])}


async def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    async def save(node: str, key: str, value: str) -> None:
        if (reply := await mesh.ask(node, "SET", key, value)) != "OK":
            raise SetupError(f"{node} gave {reply}")

    async def losers(node: str) -> list[str] | str:
        reply = await mesh.ask(node, "ATOLL.CONFLICTS", "beds")
        return reply if isinstance(reply, Refusal) else [entry[1] for entry in reply]

    await mesh.up()
    mesh.split(CAMP)
    await asyncio.sleep(5)
    await save("n0", "beds", "35")
    await asyncio.sleep(2)
    await save("c0", "beds", "38")
    mesh.split(HQ)
    await asyncio.sleep(10)
    if (listed := await losers("c0")) != ["35"]:
        raise SetupError(f"the camp lists {listed}")
    await save("n0", "beds", "30")
    for i in range(0 if control else 55):
        await save("n0", f"photo:{i}", "x" * 60000)
    mesh.split()
    await asyncio.sleep(30)
    lists = {n: await losers(n) for n in NODES}
    return any(listed != ["38", "35"] for listed in lists.values()), f"the camp listed 35; 30 s after the heal the losers are {lists}"


run(NODES, test, delay=lambda a, b: 0.02 * (a[0] != b[0]))
