#!/usr/bin/env python3
"""Every command is answered within 2.5 s, anywhere in a pipeline.

A client of a cache changes the key that it follows 1,000 times in one pipeline: SUBSCRIBE the next, UNSUBSCRIBE
the last. The mesh has no fault, and its LAN has a round trip of 4 ms.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control sends all the SUBSCRIBEs first)
"""

import time

from lib.case import need, run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=5, ram_gib=[64, 32, 16, 4], lan=dict(rtt="4ms", mbit=300))])
    with Mesh(binary, plan) as m:
        need(30, "a-4 is not a cache", lambda: m.info("a-4")["atoll_role"] == "cache")
        commands = [k for i in range(1000) for k in (("SUBSCRIBE", f"__keyspace@0__:team:{i + 1}"), ("UNSUBSCRIBE", f"__keyspace@0__:team:{i}"))]
        if control:
            commands.sort()
        c, start = m.conn("a-4", 60), time.monotonic()
        c.pipeline(commands)
        took = time.monotonic() - start
        return took > 3, f"the last reply came after {took:.1f} s"


run(main)
