#!/usr/bin/env python3
"""On SIGTERM a node hands over, and writes on other nodes do not fail, also across a round trip of 900 ms.

The standby stops, and the next is at the far site. The control has the same link and load, and stops no node.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", rtt=900)]) as mesh, ThreadPoolExecutor(30) as pool:
        sleep(8)
        if mesh.status("a-0")["standby"] != "a-1":
            raise SetupError("a-1 is not the standby")
        stop = now() + 5

        def write(node, i):
            sleep(i * 0.09)
            client, answers = mesh.client(node), []
            while now() < stop + 10:
                answers.append((client("INCR", f"count:{node}:{i}"), now()))
            return answers

        writers = [pool.submit(write, node, i) for node in ("a-0", "b-0", "b-1") for i in range(10)]
        sleep(stop - now())
        if not CONTROL:
            os.kill(mesh.pids()["a-1"], signal.SIGTERM)
        answers = [answer for writer in writers for answer in writer.result()]
        failed = [(answer.split()[0], at) for answer, at in answers if isinstance(answer, Refusal)]
        if any(at < stop for _, at in failed):
            raise SetupError("writes fail with no fault")
        return failed, f"{len(failed)} of {len(answers)} writes on other nodes failed {sorted({code for code, _ in failed})}"


if __name__ == "__main__":
    conclude(test)
