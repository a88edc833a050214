#!/usr/bin/env python3
"""A resend must not count twice because its reply came just as the client timed out.

redis-py gives up with shutdown() and then close(). Callers do so on a node whose writes take 0.75 s, with timeouts of about
that length, and then resend. Each takes 2 ms before each of the two calls, as a thread that waits for Python's lock does.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control only closes, as go-redis does without TLS)
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lib.case import SetupError, run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="satellite", between=["hq", "far"], kind="tunnel", rtt="740ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:

        def call(n: int) -> object:
            time.sleep(n * 0.02)
            c = m.conn("far-0", 0.735 + n % 40 / 2000)
            try:
                c("INCR", f"beds:{n}")
                c.close()
                return None
            except TimeoutError:
                time.sleep(0.002)
                if not control:
                    with suppress(OSError):
                        c.sock.shutdown(socket.SHUT_RDWR)
                    time.sleep(0.002)
                c.close()
            time.sleep(0.5)
            return m.ask("far-0", "INCR", f"beds:{n}")

        time.sleep(3)
        with ThreadPoolExecutor(200) as pool:
            resends = [answer for answer in pool.map(call, range(200)) if answer is not None]
        if len(resends) < 10:
            raise SetupError("too few calls timed out")
        return 2 in resends, f"{resends.count(2)} of {len(resends)} resends counted twice"


run(main)
