"""A relay that can slow every node of a mesh of byhand.py."""

import heapq
import selectors
import socket
import threading
import time

from lib.case import free_port

MBIT = 10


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
