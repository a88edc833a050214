#!/usr/bin/env python3
"""Two islands that are within their limits must merge without running out of memory, also if their apps use IDs.

Each node may use 350 MB, and has no other setting. Two pairs run apart. Each takes increments under ATOLL.ONCE until it
takes no more IDs, and then keys until the store is full. Then all four run. Needs prlimit. --control sends no IDs.
"""

import os
import time
from pathlib import Path

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.stress import Mesh, Node

LIMIT = ["prlimit", "--data=350000000"]


def fill(node: Node, with_ids: bool) -> str:
    time.sleep(2)
    app, end = node.client(), time.monotonic() + 40
    app.save("SET", node.name, 0)
    while with_ids and time.monotonic() < end:
        replies = app.pipeline([("ATOLL.ONCE", os.urandom(16).hex(), "INCR", node.name) for _ in range(1000)])
        if all(isinstance(reply, Refusal) for reply in replies):
            break
    while time.monotonic() < end:
        if "store is full" in app("SET", os.urandom(8).hex(), os.urandom(64000)):
            return f"{app('GET', node.name).decode()} increments, {app('DBSIZE')} keys, {app('INFO', 'memory').decode().split()[-1]}"
    raise SetupError("the store did not fill")


def test(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, ["keeper"] * 4) as mesh:
        nodes, sides = mesh.start(LIMIT), []
        time.sleep(2)
        for node in nodes:
            node.kill()
        for pair in nodes[:2], nodes[2:]:
            for node in pair:
                node.start(LIMIT)
            sides.append(fill(pair[0], not control))
            for node in pair:
                node.kill()
        for node in nodes:
            node.start(LIMIT)
        end = time.monotonic() + 25
        while time.monotonic() < end and all(node.process.poll() is None for node in nodes):
            time.sleep(0.2)
        time.sleep(3)
        crashed = [node.name for node in nodes if "fatal error" in Path(node.log).read_text(errors="replace")]
        answers = [str(node.client()("DBSIZE"))[:80] for node in nodes if node.process.poll() is None]
        return bool(crashed), f"the sides had {sides}; in the merge {crashed or 'none'} ran out of memory; the rest count {answers} keys"


run(test)
