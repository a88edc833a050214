#!/usr/bin/env python3
"""An HTTP client that closes its sending side after the request is served, as on the app port.

`nc -N` sends requests in this way. There is no fault.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control leaves the sending side open)
"""

import socket
from collections import Counter

from lib.case import run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 16], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:
        host, port = m.nodes["a-2"]["http"].removeprefix("http://").rstrip("/").split(":")
        m.ask("a-2", "SET", "beds", 12)
        answers = Counter()
        for method, body in [("GET", ""), ("PUT", "11")] * 20:
            with socket.create_connection((host, int(port)), 10) as s:
                s.sendall(f"{method} /v1/keys/beds HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
                if not control:
                    s.shutdown(socket.SHUT_WR)
                answers[f"{method} {s.makefile().readline().split()[1]}"] += 1
        return any(" 5" in a for a in answers), f"answers on a healthy mesh: {dict(answers)}"


run(main)
