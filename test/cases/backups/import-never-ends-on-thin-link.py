#!/usr/bin/env python3
"""An import can be run again to finish, and a full link refuses with TRYAGAIN and keeps its rate.

Usage: python3 FILE ATOLL_BINARY [--control]. The control gives --rate 300.
"""

import os
import socket
import time

from lib import reports

NODES = {"a": ["hq", 16], "b": ["hq", 15], "c": ["north", 8], "d": ["north", 7]}
KEYS, MBIT = 6000, 0.5


class Measured(socket.socket):
    """Notes each packet's size, so that Mesh.delay can be a link of some capacity."""

    size = 0

    def recvfrom(self, most):
        packet, source = super().recvfrom(most)
        Measured.size = len(packet)
        return packet, source


plain_bound = reports.bound
reports.bound = lambda kind: Measured(fileno=plain_bound(kind).detach())


def thin(lane_of):
    """lane_of(a, b) gives a link's name and its Mbit/s, or None for no limit. Each has 10 ms of delay and 100 ms of queue."""
    free_at = {}

    def delay(a, b):
        if not (lane := lane_of(a, b)):
            return 0
        now = time.monotonic()
        start = max(now, free_at.get(lane, 0))
        if start - now > 0.1:
            return None
        free_at[lane] = start + Measured.size * 8 / (lane[1] * 1e6)
        return free_at[lane] - now + 0.01

    return delay


def test(mesh, control):
    mesh.up()
    mesh.delay = thin(lambda a, b: NODES[a][0] != NODES[b][0] and (NODES[a][0], MBIT))
    time.sleep(2)
    path = os.path.join(mesh.dir, "stock.csv")
    with open(path, "w") as file:
        file.write("key,value\n" + "".join("stock:%d,x%s\n" % (i, os.urandom(40).hex()) for i in range(KEYS)))
    for _ in range(3):
        began = time.monotonic()
        done = mesh.cli("c", "import", path, *(["--rate", "300"] if control else []))
        print("exit %d after %.0f s: %s" % (done.returncode, time.monotonic() - began, (done.stdout + done.stderr).strip()))
        if done.returncode == 0:
            break
        time.sleep(3)
    return done.returncode != 0, "the last of up to three runs exits with %d; the host has %d keys of %d" % (done.returncode, mesh.must("a", "DBSIZE"), KEYS)


reports.run(NODES, test)
