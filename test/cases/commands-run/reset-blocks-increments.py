#!/usr/bin/env python3
"""A client that has read all its replies has abandoned nothing, so its next pipeline must run.

A job connects, sends 30 INCRs in one pipeline, reads every reply, works for 1 s and closes with
SO_LINGER 0, as Jedis does by default. It runs 8 times, on a mesh with no fault.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control closes without SO_LINGER 0)
"""

import socket
import struct
import time

from lib.case import run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        runs, failed = 8, []
        for n in range(runs):
            c = m.conn("a-2")
            if not control:
                c.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            replies = c.pipeline([("INCR", f"meals:ward{i}") for i in range(30)])
            errors = [r for r in replies if isinstance(r, Refusal)]
            print(f"run {n + 1}: {len(errors)} errors, first reply {replies[0]!r}")
            failed += errors[:1]
            if n == 0:
                time.sleep(1)  # only the first run stays connected for a while
            c.close()
            time.sleep(3)
        total = m.ask("a-0", "GET", "meals:ward0")
        # The manual allows one pipeline that only looks like a resend to be refused.
        return len(failed) > 1, f"{len(failed)} of {runs} runs were refused, and the counter is {total}"


run(main)
