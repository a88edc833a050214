#!/usr/bin/env python3
"""A write that only an upgraded standby's tail has is saved again in the upgraded island.

Usage: FILE ATOLL_BINARY [--control]

The standby cannot tell whether its host saved such a write. Here it never hears, and that host never returns.
In the control the standby is not upgraded.
"""

import signal
import subprocess

from lib.byhand import World, judge, settle, split
from lib.case import sleep
from lib.releases import install, release
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc", "--beacons=false", "--role", "keeper", binary=release())
    nodes[0].ask("HSET", "ward", "beds", 1)
    status = nodes[0].status()
    host = next(node for node in nodes if node.name == status["host"])
    app = Conn(host.resp)
    app("GET", "ward")
    deaf = f"table ip cut {{ chain in {{ type filter hook input priority 0; udp dport {host.mesh} drop; }}; }}"
    split()  # which checks that this is a namespace of its own
    subprocess.run(["nft", "-f", "-"], input=deaf, text=True, check=True)
    app.send(["ATOLL.EXEC", 4, "HINCRBY", "ward", "beds", 6, 5, "SET", "lock", "ann", "EX", 900])
    sleep(0.15)
    for node in nodes:
        node.stop(signal.SIGKILL)
    split()
    rest = [node for node in nodes if node is not host]
    install(release() if control else world.binary, rest)
    settle(rest)
    got = [[node.ask("HGET", "ward", "beds"), node.ask("GET", "lock"), node.ask("TTL", "lock") > 0] for node in rest]
    return got != [["7", "ann", True]] * 2, f"expected 7 beds and a timed lock; got {got}"


judge(test)
