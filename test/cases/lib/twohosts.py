"""Apps at two sites, hq and camp, which show a second host: by a lock that both win, or by an old read."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from lib.case import SetupError
from lib.relayed import Mesh
from lib.resp import Refusal


async def try_for_two_hosts(mesh: Mesh, fault: Callable[[], Awaitable[str]]) -> tuple[bool, str]:
    """Runs the fault, which describes itself, up to three times."""
    await mesh.up()
    winners: dict[int, list[str]] = {}
    saved: list[float] = []
    reads: list[tuple[float, int]] = []

    async def locker(node: str) -> None:
        c = await mesh.connect(node)
        while True:
            tick = int(time.monotonic() * 10)
            if await c("SET", f"lock:{tick}", node, "NX") == "OK":
                winners.setdefault(tick, []).append(node)
            await asyncio.sleep(0.03)

    async def writer() -> None:
        c = await mesh.connect("hq2")
        while True:
            if await c("SET", "count", len(saved)) == "OK":
                saved.append(time.monotonic())
            await asyncio.sleep(0.05)

    async def reader() -> None:
        c = await mesh.connect("camp2")
        while True:
            began, reply = time.monotonic(), await c("GET", "count")
            if reply is not None and not isinstance(reply, Refusal):
                reads.append((began, int(reply)))
            await asyncio.sleep(0.05)

    apps = [asyncio.create_task(a) for a in (locker("hq2"), locker("camp1"), writer(), reader())]
    for _ in range(3):
        what = await fault()
        if any(a.done() for a in apps) or not reads:
            raise SetupError("an app stopped")
        twice = sum(len(nodes) > 1 for nodes in winners.values())
        stale = max(began - saved[n + 1] for began, n in reads if n + 1 < len(saved))
        if twice or stale > 2:
            break
    return bool(twice) or stale > 2, f"{what}, {twice} locks went to both apps, and a read at the camp missed a write saved {stale:.1f} s before"
