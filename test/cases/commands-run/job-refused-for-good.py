#!/usr/bin/env python3
"""A client that has read all its replies has abandoned nothing, so its next pipeline must run.

A job connects, pipelines 30 INCRs, reads every reply, works for 1 s, sends SET done, reads that reply, and closes
with SO_LINGER 0, as Jedis does by default. It runs 8 times, on a mesh with no fault.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control closes without SO_LINGER 0)
"""

import socket
import struct
import time

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        runs, failed = 8, 0
        for n in range(runs):
            c = m.conn("a-2")
            if not control:
                c.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            replies = c.pipeline([("INCR", f"meals:ward{i}") for i in range(30)])
            print(f"run {n + 1}: first reply {replies[0]!r}")
            failed += isinstance(replies[0], Refusal) and "w:resent" in replies[0]
            time.sleep(1)
            if c("SET", "job:done", n) != "OK":
                raise SetupError("the SET failed")
            time.sleep(0.05)
            c.close()
            time.sleep(1.5)
        total = m.ask("a-0", "GET", "meals:ward0")
        # The manual allows one pipeline that only looks like a resend to be refused.
        return failed > 1, f"{failed} of {runs} runs were refused, and the counter is {total}"


run(main)
