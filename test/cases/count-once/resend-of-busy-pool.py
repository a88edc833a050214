#!/usr/bin/env python3
"""A pipeline that is resent to the same node after a timeout must not count twice, however many callers time out together.

A pool of 80 connections has each sent 490 pipelines of one INCR on a new key and one SET of 600 bytes. The node is
paused with the next in flight. All time out after 3 s, close, connect again and resend, as go-redis does.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the pool has 20 connections)
"""

import os
import signal
import time

from lib.case import SetupError, run
from lib.resp import Refusal, encode
from lib.up import Mesh


def main(binary, control):
    lan = dict(rtt="1ms", mbit=1000)
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=lan)])
    with Mesh(binary, plan) as m:
        size, pid = 20 if control else 80, m.pids()["a-2"]
        pool = [m.conn("a-2") for _ in range(size)]

        def send(n):
            for i, c in enumerate(pool):
                c.sock.sendall(encode("INCR", f"n:{i}:{n}") + encode("SET", f"note:{i}", "x" * 600))

        def replies():
            return [(c.reply(), c.reply())[0] for c in pool]

        for n in range(490):
            send(n)
            replies()
        m.fault(do="disk", node="a-0", sync="300ms", **{"for": "500ms"})  # so that the pause surely finds them in flight
        send("last")
        time.sleep(0.1)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(3)
        for c in pool:
            c.close()
        os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        if m.ask("a-0", "GET", "n:0:last") != "1":
            raise SetupError("the first attempt was not saved")
        pool = [m.conn("a-2") for _ in range(size)]
        send("last")
        known = sum(isinstance(r, Refusal) and "w:resent" in r for r in replies())
        totals = m.ask("a-0", "MGET", *[f"n:{i}:last" for i in range(size)])
        return "2" in totals, f"of {size} resends {known} were recognised, and {totals.count('2')} counted twice"


run(main)
