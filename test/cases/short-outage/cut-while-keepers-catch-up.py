#!/usr/bin/env python3
"""A site that is cut off while all its keepers are catching up must go on serving the keys that it has.

Site b's nodes are off while site a saves 4 MiB. They start, serve through site a, and are cut off before they have caught up.
Meanwhile each has read more than it can remember: here with one EXISTS of large values, in the field with a few seconds of load.
Usage: FILE ATOLL [--control]. In the control they catch up first.
"""

from lib.case import CONTROL, conclude, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site

COMMANDS = [("SET", "new", "1"), ("GET", "old"), ("INCR", "count"), ("SET", "lock", "1", "NX")]


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8, 4)], [radio("ab", mbit=2)]) as mesh:
        camp = [node for node in mesh.nodes if node.startswith("b")]
        mesh.client("a-0").insist("SET", "old", "1")
        sleep(1)
        for node in camp:
            mesh.fault("kill", node=node)
        mesh.bulk("a-0", 4096)
        large = mesh.client("a-0").insist("SCAN", "0", "MATCH", "bulk:*", "COUNT", "100")[1]
        for node in camp:
            mesh.fault("start", node=node)
        sleep(1)
        mesh.agree()
        for node in camp:
            mesh.client(node).insist("EXISTS", *large)
        sleep(25 if CONTROL else 5)
        mesh.split("b")
        sleep(8)
        replies = {f"{' '.join(command)} at {node}": mesh.client(node)(*command) for node in camp[:2] for command in COMMANDS}
        refused = {command: reply[:60] for command, reply in replies.items() if isinstance(reply, Refusal)}
        return bool(refused), f"8 s into the split, it refused {refused}"


conclude(test)
