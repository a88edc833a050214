#!/usr/bin/env python3
"""A busy app's increments must not count twice when its tunnel closes while they wait for their replies.

The host is 200 ms away. The app sends an increment every 2 ms on one connection, as ioredis does under load. The connection
is closed, as by a tunnel that is stopped. No increment has had a reply. The app resends them all to the same node.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the close comes 50 ms after the last increment)
"""

import time

from lib.case import run
from lib.resp import encode
from lib.up import Mesh

CALLS = 20


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="200ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        totals = []
        for key in "abcde":
            c = m.conn("far-0")
            c("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
            for _ in range(CALLS):
                c.sock.sendall(encode("INCR", key))
                time.sleep(0.002)
            time.sleep(0.05 if control else 0)
            c.close()
            time.sleep(0.5)
            again = m.conn("far-0")
            again.pipeline([("INCR", key)] * CALLS)
            totals.append(int(again("GET", key)))
        return max(totals) > CALLS, f"{CALLS} increments of each key gave {totals}"


run(main)
