#!/usr/bin/env python3
"""A healthy mesh must not refuse part of a pipeline of 80 small commands (A23, A51).

Trigger: plain use, on a keeper 80 ms from the host. Each round raises a score and reads the best ten, of a set of 10,000.
XADD with XREVRANGE COUNT 1, and SET with ATOLL.GET or with a transaction that only reads, end the same way.
Cause: server/riders.go. fitsAnAnswer goes by the whole collection's size, not by the range's limit, so each round takes a round trip.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has a set of 100)
"""

from lib.case import CONTROL, conclude, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=80)]) as mesh:
        near, far = mesh.client("a-0"), mesh.client("b-0")
        for first in range(0, 100 if CONTROL else 10000, 100):
            near.insist("ZADD", "needs", *(word for i in range(first, first + 100) for word in (i, f"village:{i}")))
        far.insist("SET", "beds", 0)
        sleep(2)
        commands = [("ZINCRBY", "needs", 1, "village:0"), ("ZREVRANGE", "needs", 0, 9)] * 40
        refused = [reply for reply in far.pipeline(commands) if isinstance(reply, Refusal)]
        return bool(refused), f"{len(refused)} of {len(commands)} commands were refused {refused[-1:]}"


conclude(test)
