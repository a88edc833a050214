#!/usr/bin/env python3
"""A resend with the same bytes must be recognised however TCP cuts it up.

redis-py sends a value of over 6,000 bytes with a call of its own, so a node's first read may end before it, or not.
Here the pipeline is SET doc VALUE, INCR n. The host is paused, the client times out after 0.8 s and resends.
The first attempt comes in two parts, and the resend in one.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control sends both in one part)
"""

import os
import signal
import time

from lib.case import SetupError, run
from lib.resp import encode
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        pids, totals = m.pids(), []
        for n in range(3):
            data = encode("SET", f"doc:{n}", "x" * 8000) + encode("INCR", f"n:{n}")
            cut = 0 if control else data.index(b"xxx")
            c = m.conn("a-2", 0.8)
            for node in ("a-0", "a-1"):
                os.kill(pids[node], signal.SIGSTOP)
            c.sock.sendall(data[:cut])
            time.sleep(0.005)
            c.sock.sendall(data[cut:])
            try:
                raise SetupError(f"the first attempt was answered: {c.reply()}")
            except OSError:
                c.close()
            for node in ("a-0", "a-1"):
                os.kill(pids[node], signal.SIGCONT)
            time.sleep(0.3)
            c = m.conn("a-2")
            c.sock.sendall(data)
            print("the resend got", [c.reply(), c.reply()])
            time.sleep(4)
            totals.append(c("GET", f"n:{n}"))
            c.close()
        return "2" in totals, f"one INCR each gave the totals {totals}"


run(main)
