#!/usr/bin/env python3
"""Pausing nodes must cost only time, never a right answer.

One site of four keepers, with no network fault. The top two share a switch, and the others are 8 ms away.
The host and the standby are paused together for 5 s.
An app elsewhere takes a lock with SET NX. Seconds later, an app on the old host asks for the same lock.
--control pauses only the host.
"""

import asyncio
import signal

from lib.relayed import run

NODES = {f"n{i}": ("hq", 32 - i) for i in range(4)}


async def test(mesh, control):
    await mesh.up()
    twice, tries = [], 0
    while tries < (4 if control else 10) and not twice:
        await asyncio.sleep(4)
        info = (await mesh.settle())["n0"]
        leaders, lock = [info["host"], info["standby"]], f"lock:{tries}"
        late = await mesh.connect(leaders[0])
        await late("PING")
        paused = [mesh.procs[n] for n in leaders[: 1 if control else 2]]
        for p in paused:
            p.send_signal(signal.SIGSTOP)
        await asyncio.sleep(2)
        first = await mesh.ask(next(n for n in NODES if n not in leaders), "SET", lock, "first", "NX")
        await asyncio.sleep(3)
        late.send(("SET", lock, "second", "NX"))
        await asyncio.sleep(0.1)
        for p in reversed(paused):
            p.send_signal(signal.SIGCONT)
        second, tries = await late.reply(), tries + 1
        if first == second == "OK":
            twice.append(lock)
    return bool(twice), f"{len(twice)} of {tries} locks were given twice"


run(NODES, test, delay=lambda a, b: 0 if {a, b} == {"n0", "n1"} else 0.004)
