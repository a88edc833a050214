#!/usr/bin/env python3
"""A read that is within the limits gets its reply (A23, A51, A53), if its pipeline has the time.

Trigger: plain use, 40 ms from the host. A pipeline changes, reads and renews each of ten hashes, and then sets 40 other keys.
It needs eleven round trips. The last hash has 600 kB, and its HGETALL gets STALE with the limits of a write, at every try.
Cause: server/riders.go. mustRisk takes every two later commands for a round trip, though those need none, and lets the read ride.
It showed in every run. Release 0.4.0 does not have it.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control leaves the 40 keys out)
"""

from lib.case import CONTROL, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=40)]) as mesh:
        near, far = mesh.client("a-0"), mesh.client("b-0")
        for i in range(200):
            near.insist("HSET", "ward:9", i, "x" * 3000)
        far.insist("SET", "beds", 0)
        sleep(2)
        keys = [f"ward:{i}" for i in range(10)]
        commands = [command for key in keys for command in (("HSET", key, "beds", 1), ("HGETALL", key), ("EXPIRE", key, 600))]
        commands += [("SET", f"seen:{i}", 1) for i in range(0 if CONTROL else 40)]
        began = now()
        refused = [reply for reply in far.pipeline(commands) if isinstance(reply, Refusal)]
        return bool(refused), f"in {now() - began:.1f} s, {len(refused)} of {len(commands)} commands were refused {refused[:1]}"


conclude(test)
