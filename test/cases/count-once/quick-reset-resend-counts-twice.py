#!/usr/bin/env python3
"""An increment whose connection breaks before the node has replied must not count twice when it is resent to that node.

The host is 200 ms away. The connection ends 0.1 s after the increment, as when a tunnel or a proxy restarts. The app resends, as
go-redis, redis-py and ioredis do at their defaults.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the host is 900 ms away, and the connection ends after 0.7 s)
"""

import os
import socket
import struct
import time

from lib.case import run
from lib.resp import encode
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="900ms" if control else "200ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        results = {}
        for end in "close", "reset":
            c = m.conn("far-0")
            if "UNNAMED" not in os.environ:
                c("CLIENT", "SETINFO", "LIB-NAME", "go-redis")
            c("SET", end, 0)
            c.sock.sendall(encode("INCR", end))
            time.sleep(0.7 if control else 0.1)
            if end == "reset":
                c.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            c.close()
            time.sleep(0.5)
            results[end] = m.ask("far-0", "INCR", end), m.ask("far-0", "GET", end)
        return any(total == "2" for _, total in results.values()), f"each resend's answer, and its counter: {results}"


run(main)
