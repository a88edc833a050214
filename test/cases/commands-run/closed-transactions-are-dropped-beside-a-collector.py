#!/usr/bin/env python3
"""Transactions of clients that send and close must all run while another app takes a key that they set (A9, B8).

Trigger: each counts a report, and puts it in place with SET and RENAME. An open connection keeps taking the report with GETDEL.
Cause: guard/undoing.go leaves a departed client's command out whole, with its other keys, if a GETDEL of a key that it sets has got ahead.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the senders wait for their replies)
"""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

from _closers import EACH, NODE, SENDERS, VISITS, count_missing, far_mesh
from lib.case import conclude

REPORT = [("MULTI",), ("INCR", "reports"), ("SET", "draft", "v"), ("RENAME", "draft", "latest"), ("EXEC",)]


def test() -> tuple[bool, str]:
    with far_mesh() as mesh, ThreadPoolExecutor(1) as pool:
        collector, done = mesh.client(NODE), Event()
        collector.insist("SET", "ready", 1)

        def collect() -> None:
            while not done.wait(0.002):
                collector("GETDEL", "latest")

        collected = pool.submit(collect)
        try:
            missing = count_missing(mesh, "reports", REPORT, 0)
        finally:
            done.set()
        collected.result()
        return missing != 0, f"of {SENDERS * VISITS * EACH} transactions, {missing} never ran"


conclude(test)
