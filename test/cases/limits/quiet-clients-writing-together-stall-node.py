#!/usr/bin/env python3
"""Many quiet connections that each write once, at about the same moment, must be answered in time and cause no election.

There is no fault. 5,000 connections to the host each send one SET, six times, with a second of silence between the rounds.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control each sends ATOLL.SESSION IFLOST first, which skips the node's wait for a close)
"""

import os
import resource
import socket
import time

from lib.case import need
from lib.disk import Mesh, main

CLIENTS = int(os.environ.get("CLIENTS", "5000"))


def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    nodes = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    host = nodes[0]
    mesh.found(host)
    for node in nodes:
        node.start()
    need(30, "the mesh did not settle", lambda: all((s := n.status()).get("host") == "a" and s.get("standby") == "b" for n in nodes))
    socks = [socket.create_connection(("127.0.0.1", host.port), 30) for _ in range(CLIENTS)]
    files = [sock.makefile("rb") for sock in socks]
    time.sleep(3)
    before, failed, took = host.status()["epoch"], 0, []
    for _ in range(6):
        time.sleep(1)
        began = time.monotonic()
        for i, sock in enumerate(socks):
            sock.sendall(b"ATOLL.SESSION IFLOST\r\n" * control + b"SET position:%d here\r\n" % i)
        for file in files:
            for _ in range(2 * control):
                file.readline()
            failed += file.readline() != b"+OK\r\n"
        took.append(round(time.monotonic() - began, 2))
    after = host.status()["epoch"]
    return failed > 0 or after != before or max(took) > 2.5, f"{failed} writes failed, the rounds took {took} s, and the epoch went from {before} to {after}"


main(test)
