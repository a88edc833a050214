#!/usr/bin/env python3
"""A pipeline resent to the same node within 15 s must not count twice, whichever connection of the pool takes it.

An app's calls all start with INCR total. A pipeline of 3,000 increments times out after 0.8 s, as the standby's disk is slow.
A small call then runs on another connection of the pool, and goes back to the pool. The resend is given that connection.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the resend gets a new connection)
"""

import time

from lib.case import SetupError, run
from lib.resp import encode
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan) as m:
        job = [("INCR", "total")] + [("INCR", f"ward:{i}") for i in range(2999)]
        first, pooled = m.conn("a-0"), m.conn("a-0")
        m.fault(**{"do": "disk", "node": "a-1", "sync": "1s", "for": "1s"})
        first.sock.sendall(b"".join(encode(*c) for c in job))
        time.sleep(0.8)
        first.close()
        time.sleep(0.6)
        if m.ask("a-0", "GET", "ward:0") != "1" or pooled("INCR", "total") != 2:
            raise SetupError("the first attempt or the small call was not saved")
        replies = (m.conn("a-0") if control else pooled).pipeline(job)
        return 2 in replies, f"{replies.count(2)} of 2999 resent increments counted twice"


run(main)
