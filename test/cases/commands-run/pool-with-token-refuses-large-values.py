#!/usr/bin/env python3
"""With no fault, a pool that moved to a node with its token must be able to write values of 512 bytes or more.

Four connections each take the token once. For 10 s they are used in turn, one write at a time, to set one key to 600 bytes.
A refused write is tried again twice on its connection; retries.md says that the next attempt passes.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control's values have 60 bytes)
"""

import itertools
import time

from lib.case import run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        before = m.conn("a-1")
        before("SET", "roster", "")
        token, pool = before("ATOLL.SESSION"), [m.conn("a-2") for _ in range(4)]
        for c in pool:
            c("ATOLL.SESSION", token)
            time.sleep(0.01)
        value, calls, failed, answer, end = "x" * (60 if control else 600), 0, 0, "", time.monotonic() + 10
        for c in itertools.cycle(reversed(pool)):
            if time.monotonic() > end:
                break
            for _ in range(3):
                time.sleep(0.02)
                if (reply := c("SET", "roster", value)) == "OK":
                    break
            else:
                failed, answer = failed + 1, reply
            calls += 1
        return failed > 0, f"{failed} of {calls} writes were refused three times in a row: {answer!r}"


run(main)
