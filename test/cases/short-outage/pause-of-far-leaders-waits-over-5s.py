#!/usr/bin/env python3
"""One pause of the host and its standby must not stop writes for over 5 s, also if the other nodes are 640 ms away, as by satellite.

The leaders pause for each of several spans, with a calm between. In the control the others are 20 ms away.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from lib.case import CONTROL, conclude, now, sleep, until
from lib.resp import Refusal
from lib.up import Sites, radio, site

PAUSES = 2.7, 2.9, 3.1, 3.3


def test():
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", rtt=20 if CONTROL else 640)]) as mesh, ThreadPoolExecutor(10) as pool:
        leaders, saved, waits = [pid for node, pid in mesh.pids().items() if node.startswith("a")], [], []

        def write(i, end):
            sleep(i * 0.05)
            client = mesh.client("b-0")
            while now() < end:
                if not isinstance(client("SET", f"beds:{i}", "1"), Refusal):
                    saved.append(now())
                sleep(0.05)

        for pause in PAUSES:
            until("host at a", lambda: mesh.status("b-0")["host"] == "a-0", 60)
            saved[:], end = [now()], now() + 12
            writers = [pool.submit(write, i, end) for i in range(10)]
            for seconds, how in (3, signal.SIGSTOP), (pause, signal.SIGCONT):
                sleep(seconds)
                for pid in leaders:
                    os.kill(pid, how)
            for writer in writers:
                writer.result()
            waits.append(round(max(b - a for a, b in pairwise(sorted([*saved, end]))), 1))
            if waits[-1] > 5:
                break
        return max(waits) > 5, f"pauses of {PAUSES[: len(waits)]} s stopped writes for {waits} s"


if __name__ == "__main__":
    conclude(test)
