#!/usr/bin/env python3
"""Retiring nodes one at a time, as deploying.md says, loses no data.

Usage: python3 FILE ATOLL_BINARY [--control]. The control adds "atoll status --wait" before each stop, which that section does not ask for.
"""

import heapq
import os
import selectors
import socket
import threading
import time

from lib.byhand import judge, settle
from lib.case import SetupError, free_port

KEYS, MBIT = 100000, 10


class Relay(threading.Thread):
    """Carries the nodes' packets. Once slow is set, each node's traffic each way has MBIT."""

    def __init__(self):
        super().__init__(daemon=True)
        self.slow, self.sockets, self.queue, self.free_at, self.inner = False, selectors.DefaultSelector(), [], {}, {}

    def open(self, port, *data):
        sock = socket.socket(type=socket.SOCK_DGRAM)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        sock.bind(("127.0.0.1", port))
        self.sockets.register(sock, selectors.EVENT_READ, data)
        return sock

    def front(self, node):
        """Makes the node reachable only here."""
        port = free_port()
        self.open(port, node, None, None)
        node.flags += ["--advertise", "127.0.0.1:%d" % port]
        return "127.0.0.1:%d" % port

    def run(self):
        while True:
            for key, _ in self.sockets.select(0.001):
                (node, outer, peer), (packet, source) = key.data, key.fileobj.recvfrom(65536)
                if outer is None:
                    if (node, source) not in self.inner:
                        self.inner[node, source] = self.open(free_port(), node, key.fileobj, source)
                    sock, to = self.inner[node, source], ("127.0.0.1", node.mesh)
                else:
                    sock, to = outer, peer
                lane, now = (node, outer is None), time.monotonic()
                due = max(now, self.free_at.get(lane, 0)) + (len(packet) * 8 / (MBIT * 1e6) if self.slow else 0)
                if due - now < 0.1:
                    self.free_at[lane] = due
                    heapq.heappush(self.queue, (due, id(sock), to, packet, sock))
            while self.queue and self.queue[0][0] <= time.monotonic():
                _, _, to, packet, sock = heapq.heappop(self.queue)
                sock.sendto(packet, to)


def main(world, control):
    nodes = world.mesh("abcde", start=False)  # one site, default roles: a, b and c are keepers
    relay = Relay()
    seeds = ",".join([relay.front(node) for node in nodes])
    relay.start()
    for node in nodes:
        node.flags = [f for f in node.flags if f != "--seed" and "," not in f] + ["--seed", seeds]
        node.start()
    settle(nodes)
    for first in range(0, KEYS, 400):
        nodes[0].ask("MSET", *[w for i in range(first, first + 400) for w in ("stock:%06d" % i, os.urandom(100).hex())])
    settle(nodes)
    relay.slow, last = True, nodes[-1]

    for node in nodes[:3]:
        if control and last.cli("status", "--wait", "80s").returncode:
            raise SetupError("the mesh did not settle")
        code = node.stop()
        time.sleep(4)  # "A few seconds later, on any other machine"
        forgot = last.cli("forget", node.name)
        status = last.cli("status")
        print(
            "%s stopped with %d. %s status exits with %d: %s"
            % (node.name, code, (forgot.stdout + forgot.stderr).strip(), status.returncode, status.stdout.splitlines()[0])
        )
        if code or forgot.returncode or status.returncode and node is not nodes[2]:
            return False, "the operator was stopped in time"
    try:
        keys = last.ask("DBSIZE", patience=30)
    except SetupError as error:
        return True, "no remaining node has the %d saved keys. %s" % (KEYS, error)
    return keys != KEYS, "the mesh has %d of %d keys" % (keys, KEYS)


judge(main, http=True)
