#!/usr/bin/env python3
"""A pipeline of over 32 KiB that is resent to a paused node must not count twice.

An app behaves as go-redis does. It pipelines 40 INCRs and a SET of 40 kB. The node is paused for 3.5 s before it can answer.
After 3 s the app closes, connects again, waits for the answer to HELLO, and resends.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control's SET has 4 kB)
"""

import os
import signal
import threading
import time

from lib.case import SetupError, run
from lib.resp import encode
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=2, ram_gib=[8, 4], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="200ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        pid, first, keys = m.pids()["far-1"], m.conn("far-1"), [f"ward:{i}" for i in range(40)]
        job = [("INCR", key) for key in keys] + [("SET", "report", "x" * (4_000 if control else 40_000))]
        first("HELLO", 3)
        first.sock.sendall(b"".join(encode(*c) for c in job))
        time.sleep(0.1)
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(3.5, os.kill, (pid, signal.SIGCONT)).start()
        time.sleep(3)
        first.close()
        if m.ask("hq-0", "MGET", *keys) != ["1"] * 40:
            raise SetupError("the first attempt was not saved")
        second = m.conn("far-1")
        second("HELLO", 3)
        replies = second.pipeline(job)
        time.sleep(2)
        twice = m.ask("hq-0", "MGET", *keys).count("2")
        return twice > 0, f"{twice} of 40 increments counted twice; the resend's first replies were {replies[:3]}"


run(main)
