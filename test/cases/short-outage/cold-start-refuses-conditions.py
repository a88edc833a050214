#!/usr/bin/env python3
"""When all nodes start with their sites unmerged, commands on keys that neither side changed must not wait for the merge.

Each side of a split saves 4 MiB, and the link then has 1 Mbit/s.
Usage: FILE ATOLL [--control]. In the control the nodes keep running, and the split just heals.
"""

import time

from lib.case import CONTROL, conclude
from lib.resp import Refusal
from lib.up import Sites, radio, site

COMMANDS = [("SET", "new", "1"), ("GET", "old"), ("INCR", "count"), ("SET", "lock", "1", "NX")]


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], [radio("ab", mbit=1)]) as mesh:
        mesh.client("a-0").insist("SET", "old", "1")
        time.sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        for node in "a-0", "b-0":
            mesh.bulk(node, 4096)
        restarted = [] if CONTROL else list(mesh.nodes)
        for node in restarted:
            mesh.fault("kill", node=node)
        mesh.fault("heal")
        for node in restarted:
            mesh.fault("start", node=node)
        time.sleep(2)
        mesh.agree()
        time.sleep(6)
        replies = {" ".join(command): mesh.client("a-0")(*command) for command in COMMANDS}
        refused = {command: reply[:30] for command, reply in replies.items() if isinstance(reply, Refusal)}
        return bool(refused), f"6 s after all had one host, it refused {refused}"


conclude(test)
