#!/usr/bin/env python3
"""A write that waits through a pause of 0.15 s, in which its app leaves, must not replace what the app then saves on another node.

Usage: python3 FILE ATOLL_BINARY [--control]    (the control pauses for 0.4 s)
"""

import os
import signal
import time

from lib.abandoned import NODE, PLAN, save_next, verdict
from lib.case import run
from lib.resp import encode
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    keys = [f"k{i}" for i in range(6)]
    with Mesh(binary, PLAN, "--direct") as m:
        pid, other = m.pids()[NODE], m.conn("a-0")
        for i, key in enumerate(keys):
            first = m.conn(NODE)
            if i % 2:
                first("PING")
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.01)
            first.sock.sendall(encode("SET", key, "old"))
            time.sleep(0.05)
            first.close()
            time.sleep(0.02)
            save_next(other, key)
            time.sleep(0.32 if control else 0.07)
            os.kill(pid, signal.SIGCONT)
            time.sleep(1.5)
        return verdict(m, keys)


run(main)
