#!/usr/bin/env python3
"""With no fault, short scripts that count and leave without their replies must not stop the next script's increment.

The host is 60 ms away. Each of 20 runs sends SET and INCR, and exits 20 ms later. One more run then waits for its replies.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control each run stays for 200 ms)
"""

import time

from lib.case import run
from lib.resp import encode
from lib.up import Mesh

RUNS = 20


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="60ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        for i in range(RUNS):
            script = m.conn("far-0")
            script.sock.sendall(encode("SET", f"visitor:{i}", "seen") + encode("INCR", "visitors"))
            time.sleep(0.2 if control else 0.02)
            script.close()
            time.sleep(1)
        sets = m.ask("far-0", "EXISTS", *(f"visitor:{i}" for i in range(RUNS)))
        total = int(m.ask("far-0", "GET", "visitors") or 0)
        return total < sets, f"{sets} SETs and {total} INCRs of {RUNS} took effect; a client that waits then got {m.ask('far-0', 'INCR', 'visitors')!r}"


run(main)
