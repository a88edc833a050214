#!/usr/bin/env python3
"""A pipeline resent to the same node within 15 s must not count twice, and another app's increments must not be refused for it.

A job pipelines INCR total and 50 other INCRs. The standby's disk is slow, so it times out after 0.8 s and closes. It resends 1 s later.
Meanwhile a second app on the machine, which shares one connection as ioredis does, sends INCR total and then a GET every 50 ms.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the second app sends no GETs)
"""

import time

from lib.case import SetupError, run
from lib.resp import encode
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan) as m:
        job = [("INCR", "total")] + [("INCR", f"ward:{i}") for i in range(50)]
        first, other = m.conn("a-0"), m.conn("a-0")
        m.fault(**{"do": "disk", "node": "a-1", "sync": "1s", "for": "1s"})
        first.sock.sendall(b"".join(encode(*c) for c in job))
        time.sleep(0.8)
        first.close()
        time.sleep(0.4)
        if m.ask("a-0", "GET", "ward:0") != "1":
            raise SetupError("the first attempt was not saved")
        other.sock.sendall(encode("INCR", "total"))
        reads = 0 if control else 12
        for _ in range(reads):
            time.sleep(0.05)
            other.sock.sendall(encode("GET", "settings"))
        own = [other.reply() for _ in range(1 + reads)][0]
        replies = m.conn("a-0").pipeline(job)
        twice = m.ask("a-0", "MGET", *(key for _, key in job[1:])).count("2")
        return twice > 0, f"{twice} of 50 resent increments counted twice; the resend got {replies[-1]!r}, and the other app {own!r}"


run(main)
