#!/usr/bin/env python3
"""A read that is within the limits gets its reply (A23, A51, A53), if its pipeline has the time.

Trigger: plain use, on a keeper 80 ms from the host. After a few rounds of SET and GET, a pipeline stores a union of 560 kB, reads it
and deletes it. SMEMBERS gets STALE with the limits of a write, at every try. The DEL is saved, so after a RENAME the members go unread.
Cause: server/riders.go. fitsAnAnswer goes by the key's size before the pipeline's own STORE, COPY or RENAME, so the read rides.
It showed in every run. Release 0.4.0 does not have it.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control leaves the first rounds out)
"""

from lib.case import CONTROL, conclude, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=80)]) as mesh:
        near, far = mesh.client("a-0"), mesh.client("b-0")
        for first in range(0, 8000, 200):
            near.insist("SADD", "people", *(f"{i:070}" for i in range(first, first + 200)))
        far.insist("SET", "beds", 0)
        sleep(2)
        commands = [("SET", "beds", 1), ("GET", "beds")] * (0 if CONTROL else 4)
        commands += [("SUNIONSTORE", "all", "people"), ("SMEMBERS", "all"), ("DEL", "all")]
        refused = [(command[0], reply) for command, reply in zip(commands, far.pipeline(commands)) if isinstance(reply, Refusal)]
        return bool(refused), f"{len(refused)} of {len(commands)} commands were refused {refused[:1]}"


conclude(test)
