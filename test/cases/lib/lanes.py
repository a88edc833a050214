"""Links of limited capacity, for a mesh of relayed.py."""

import socket
import time


class Measured(socket.socket):
    """Notes each packet's size, so that Mesh.delay can be a link of some capacity."""

    size = 0

    def recvfrom(self, most):
        packet, source = super().recvfrom(most)
        Measured.size = len(packet)
        return packet, source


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
