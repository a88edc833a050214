#!/usr/bin/env python3
"""A write that waits behind its own pipeline until its app has left must not replace what the app then saves on another node.

A far keeper gets SET busy, MGET busy k and SET k. The app closes after 50 ms, and saves its next value near the host, with no token.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control it waits for the replies)
"""

import time

from lib.abandoned import NODE, PLAN, save_next, verdict
from lib.case import run
from lib.resp import encode
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    far = dict(name="b", nodes=1, ram_gib=[4], lan=dict(rtt="1ms", mbit=300))
    plan = dict(sites=[*PLAN["sites"], far], links=[dict(name="radio", between=["a", "b"], kind="radio", rtt="300ms", mbit=20)])
    keys = [f"k{i}" for i in range(5)]
    with Mesh(binary, plan) as m:
        for key in keys:
            first = m.conn("b-0")
            first("GET", key)
            first.sock.sendall(encode("SET", "busy", 1) + encode("MGET", "busy", key) + encode("SET", key, "old"))
            time.sleep(0.05)
            for _ in range(3 * control):
                first.reply()
            first.close()
            save_next(m.conn(NODE), key)
        return verdict(m, keys)


run(main)
