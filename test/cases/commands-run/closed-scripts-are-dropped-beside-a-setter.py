#!/usr/bin/env python3
"""Counting scripts of clients that send and close must all run while another app sets a key that they only read (A9, B8).

Trigger: each script reads a limit and counts, while an open connection of that machine keeps setting the limit.
Cause: a departed client's script is left out if a SET of any of its keys has got ahead.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the senders wait for their replies)
"""

from concurrent.futures import ThreadPoolExecutor

from _closers import COUNT, EACH, NODE, SENDERS, VISITS, count_missing, far_mesh
from lib.case import conclude, sleep


def test() -> tuple[bool, str]:
    with far_mesh() as mesh, ThreadPoolExecutor(1) as pool:
        mesh.client(NODE).insist("SET", "limit", 1)
        counted = pool.submit(count_missing, mesh, "s", [("EVAL", f"redis.call('GET', KEYS[2]) {COUNT}", 2, "s", "limit")], 0)
        setter = mesh.conn(NODE)
        while not counted.done():
            setter("SET", "limit", 2)
            sleep(0.002)
        return counted.result() != 0, f"of {SENDERS * VISITS * EACH} scripts, {counted.result()} never ran"


conclude(test)
