#!/usr/bin/env python3
"""Writes do not stall for a merge, nor for over 5 s after a fault.

Usage: python3 FILE ATOLL_BINARY [--control]. In the control north starts 5 s after hq, and not 1.5 s.
"""

import base64
import os
import signal
import socket
import threading
import time

from lib import reports

NODES = {"a": ["hq", 16], "b": ["hq", 15], "c": ["hq", 14], "d": ["north", 8], "e": ["north", 7]}
KEYS, MBIT = 4000, 2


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


def diverge(mesh):
    """Each side of a split saves keys of its own. The radio between them is thin."""
    mesh.up()
    mesh.must("a", "SET", "old", "1")
    time.sleep(1)
    mesh.split("de")
    time.sleep(3.5)
    for n in "ad":
        for first in range(0, KEYS, 100):
            mesh.must(n, "MSET", *[w for i in range(first, first + 100) for w in ("%s:%d" % (n, i), base64.b64encode(os.urandom(1000)).decode())])
    time.sleep(1)
    mesh.delay = thin(lambda a, b: NODES[a][0] != NODES[b][0] and (NODES[a][0], MBIT))


def longest_gaps(mesh, command, seconds):
    """For each node, the longest time in which it did not serve the command."""
    gaps, refusals, end = dict.fromkeys(NODES, 0), set(), time.monotonic() + seconds

    def probe(n):
        last = time.monotonic()
        while time.monotonic() < end:
            try:
                reply = mesh.ask(n, *command)
            except OSError as error:
                reply = reports.Refusal(type(error).__name__)
            gaps[n] = max(gaps[n], round(time.monotonic() - last, 1))
            if isinstance(reply, reports.Refusal):
                refusals.add(str(reply)[:70])
            else:
                last = time.monotonic()
            time.sleep(0.1)

    threads = [threading.Thread(target=probe, args=(n,)) for n in NODES]
    [t.start() for t in threads], [t.join() for t in threads]
    if any(mesh.info(n)["members"] != str(len(NODES)) for n in NODES):
        raise reports.SetupFailed("the nodes are not one island")
    print("refusals:", sorted(refusals))
    return gaps


def test(mesh, control):
    diverge(mesh)
    # The changelog's upgrade: "Stop all nodes, replace the program, and start them again."
    for n in NODES:
        mesh.stop(n, signal.SIGTERM)
    mesh.split()
    for n in "abc":
        mesh.start(n)
    time.sleep(5 if control else 1.5)
    for n in "de":
        mesh.start(n)
    gaps = longest_gaps(mesh, ["SET", "new", "1"], 25)
    return max(gaps.values()) > 5, "the longest time with no saved write, on each node: %s" % gaps


reports.run(NODES, test)
