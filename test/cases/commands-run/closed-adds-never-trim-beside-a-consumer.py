#!/usr/bin/env python3
"""A stream stays within its MAXLEN, though its producers send and close beside a consumer (A9, A51).

Trigger: each add waits behind a read in its pipeline, and an XREADGROUP from the same machine gets ahead.
Cause: guard/undoing.go takes a departed client's trim off after any command on the stream, even one that adds no entry.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the producers wait for their replies)
"""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

from _closers import NODE, far_mesh
from lib.case import CONTROL, conclude, sleep

ADDS, MOST = 30, 5
VISIT = [("INCR", "n"), ("MGET", "n", "s"), ("XADD", "s", "MAXLEN", MOST, "*", "f", 1)]


def test() -> tuple[bool, str]:
    with far_mesh() as mesh, ThreadPoolExecutor(3) as pool:
        app, done = mesh.client(NODE), Event()
        app.insist("XGROUP", "CREATE", "s", "g", "$", "MKSTREAM")

        def consume() -> None:
            conn = mesh.conn(NODE)
            while not done.wait(0.002):
                conn("XREADGROUP", "GROUP", "g", "w", "NOACK", "STREAMS", "s", ">")

        consumers = [pool.submit(consume) for _ in range(3)]
        try:
            for _ in range(ADDS):
                conn = mesh.conn(NODE)
                conn.pipeline(VISIT) if CONTROL else conn.send(*VISIT)
                conn.close()
                sleep(0.02)
            sleep(2.5)
        finally:
            done.set()
        for consumer in consumers:
            consumer.result()
        length = app.insist("XLEN", "s")
        return length != MOST, f"after {ADDS} adds with MAXLEN {MOST}, the stream has {length} entries"


conclude(test)
