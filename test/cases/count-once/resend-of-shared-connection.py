#!/usr/bin/env python3
"""What a client resends to the same node after a timeout must not count twice, also if its calls overlap on one connection.

As with ioredis and a socketTimeout of 3 s, an app sends an INCR on a new key every 20 ms, without waiting for replies.
A write takes 100 ms. The node is paused for 3.3 s. The app closes, connects again, and resends all that is unanswered.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the app is idle before the unanswered calls)
"""

import os
import signal
import socket
import time

from lib.case import SetupError, run
from lib.resp import encode
from lib.up import Mesh


def main(binary, control):
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=2, ram_gib=[8, 4], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="100ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        pid, c, keys = m.pids()["far-1"], m.conn("far-1"), [f"n:{i}" for i in range(3 if control else 20)]
        for key in keys:
            c.sock.sendall(encode("INCR", key))
            time.sleep(0.02)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(3)
        c.sock.setblocking(False)
        try:
            unanswered = keys[c.sock.recv(65536, socket.MSG_DONTWAIT).count(b"\n") :]
        except BlockingIOError:
            unanswered = keys
        c.close()
        time.sleep(0.3)
        os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        if not unanswered or m.ask("hq-0", "GET", unanswered[0]) != "1":
            raise SetupError("no saved write was left unanswered")
        replies = m.conn("far-1").pipeline([("INCR", key) for key in unanswered])
        return 2 in replies, f"{replies.count(2)} of {len(unanswered)} resent increments counted twice"


run(main)
