#!/usr/bin/env python3
"""A healthy mesh must not refuse part of a pipeline of 200 small commands (A23, A51).

Trigger: plain use, on a cache that is 80 ms from the host. Each round sets the one field of a hash, and reads the whole hash.
Cause: server/riders.go. On a cache no read of unknown size goes to the host among the writes, so each round takes a round trip.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control uses a keeper of the same site)
"""

from lib.case import CONTROL, conclude, sleep, until
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8, 8, 2, 1)], [radio("ab", rtt=80)]) as mesh:
        node, role = ("b-0", "keeper") if CONTROL else ("b-4", "cache")
        until(role, lambda: mesh.status(node)["role"] == role)
        client = mesh.client(node)
        client.insist("SET", "beds", 0)
        sleep(2)
        commands = [command for i in range(100) for command in (("HSET", "ward", "beds", i), ("HGETALL", "ward"))]
        refused = [reply for reply in client.pipeline(commands) if isinstance(reply, Refusal)]
        return bool(refused), f"{len(refused)} of {len(commands)} commands were refused {refused[:1]}"


conclude(test)
