#!/usr/bin/env python3
"""Scripts and increments of clients that send and close must all run (A9, B8).

Trigger: plain use, with no fault. Eight senders on one machine each connect, send five commands on one key, and close.
The commands are counting scripts, or transactions of INCR and EXPIRE while other connections run a script that only reads the key.
Cause: guard/undoing.go takes any later script on the key for the app's next write, even if it only counts or reads,
and server/beneath.go (lastOrNone) then leaves the command out whole.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the senders wait for their replies)
"""

from concurrent.futures import ThreadPoolExecutor
from threading import Event
from typing import Any

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site

NODE, SENDERS, VISITS, EACH = "b-1", 8, 15, 5


def count_missing(mesh: Sites, key: str, commands: list[tuple[Any, ...]], readers: int) -> int:
    done = Event()

    def send(_: int) -> None:
        for _ in range(VISITS):
            conn = mesh.conn(NODE)
            (conn.pipeline if CONTROL else lambda all: conn.send(*all))(commands * EACH)
            conn.close()
            sleep(0.01)

    def read() -> None:
        conn = mesh.conn(NODE)
        while not done.wait(0.002):
            conn("EVAL", "return redis.call('GET', KEYS[1])", 1, key)

    with ThreadPoolExecutor(SENDERS + readers) as pool:
        for _ in range(readers):
            pool.submit(read)
        try:
            list(pool.map(send, range(SENDERS)))
            sleep(2.5)
        finally:
            done.set()
    return SENDERS * VISITS * EACH - int(mesh.client(NODE).insist("GET", key) or 0)


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", rtt=40)]) as mesh:
        mesh.client(NODE).insist("SET", "ready", 1)
        scripts = count_missing(mesh, "s", [("EVAL", "return redis.call('INCR', KEYS[1])", 1, "s")], 0)
        counts = count_missing(mesh, "t", [("MULTI",), ("INCR", "t"), ("EXPIRE", "t", 1000), ("EXEC",)], 3)
        return bool(scripts or counts), f"of {SENDERS * VISITS * EACH} each, {scripts} scripts and {counts} transactions never ran"


conclude(test)
