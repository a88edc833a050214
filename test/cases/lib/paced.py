"""Links of limited capacity, for a mesh of relayed.py under asyncio."""

import asyncio
import time


def limit_links(mesh, radio=1_000_000, wifi=4_000_000):
    """In bytes a second: each way of the radio, and each site's Wi-Fi."""
    give, free = mesh.give, {}

    def paced(a, b, packet):
        now, way = time.monotonic(), (mesh.nodes[a][0], mesh.nodes[b][0])
        rate, delay = (wifi, 0) if way[0] == way[1] else (radio, 0.01)
        if (start := max(now, free.get(way, 0))) - now < 0.1:
            free[way] = start + len(packet) / rate
            asyncio.get_running_loop().call_later(free[way] - now + delay, give, a, b, packet)

    mesh.give = paced


def thin_radio(mesh, bytes_a_second=2_000_000):
    give, free = mesh.give, {}

    def paced(a, b, packet):
        if mesh.nodes[a][0] == mesh.nodes[b][0]:
            return give(a, b, packet)
        now, way = time.monotonic(), mesh.nodes[a][0]
        if (start := max(now, free.get(way, 0))) - now < 0.1:
            free[way] = start + len(packet) / bytes_a_second
            asyncio.get_running_loop().call_later(free[way] - now + 0.01, give, a, b, packet)

    mesh.give = paced
