"""Clients of one machine that send a few commands on a counter and close, while others keep using it."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event
from typing import Any

from lib.case import CONTROL, sleep
from lib.up import Sites, radio, site

NODE, SENDERS, VISITS, EACH = "b-1", 8, 15, 5
COUNT = "return redis.call('INCR', KEYS[1])"


def far_mesh() -> Sites:
    return Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", rtt=40)])


def count_missing(mesh: Sites, key: str, commands: list[tuple[Any, ...]], readers: int, collects: bool = False) -> int:
    """In the control the senders wait for their replies. Readers that collect take the count with GETDEL."""
    done = Event()

    def send(_: int) -> None:
        for _ in range(VISITS):
            conn = mesh.conn(NODE)
            (conn.pipeline if CONTROL else lambda all: conn.send(*all))(commands * EACH)
            conn.close()
            sleep(0.01)

    def read() -> int:
        conn, taken = mesh.conn(NODE), 0
        while not done.wait(0.002):
            if collects:
                taken += int(conn("GETDEL", key) or 0)
            else:
                conn("EVAL", "return redis.call('GET', KEYS[1])", 1, key)
        return taken

    with ThreadPoolExecutor(SENDERS + readers) as pool:
        taken = [pool.submit(read) for _ in range(readers)]
        try:
            list(pool.map(send, range(SENDERS)))
            sleep(2.5)
        finally:
            done.set()
    return SENDERS * VISITS * EACH - sum(t.result() for t in taken) - int(mesh.client(NODE).insist("GET", key) or 0)
