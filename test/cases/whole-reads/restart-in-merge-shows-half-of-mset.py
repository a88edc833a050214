#!/usr/bin/env python3
"""MGET shows half of an MSET, with every node in reach, if a SET follows it just after its site's keepers restart in the merge.

In a split, site a runs `MSET x 1 y 1` for many pairs. In the merge its app keeps running `SET x 2`, for one pair after another.
Site b may then show x = 2 only beside y = 1.

Usage: FILE ATOLL [--control | --disk]. In the control nothing restarts. With --disk the keepers' disks fill instead.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from threading import Event

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site

KEEPERS, PAIRS = ("a-0", "a-1"), 600


def test() -> tuple[bool, str]:
    with Sites([site("a", 8, 8), site("b", 64, 32)], [radio("ab", rtt=40, mbit=1)]) as mesh, ThreadPoolExecutor(100) as pool:
        a, numbers, stop = mesh.client("a-1"), count(), Event()
        saved: list[int] = []

        def set_pairs(value: str) -> None:
            for i in range(PAIRS):
                a.insist("MSET", f"x{i}", value, f"y{i}", value)

        def app(node: str) -> None:
            while not stop.wait(0.02) and (i := next(numbers)) < PAIRS:
                try:
                    if mesh.client(node)("SET", f"x{i}", "2") == "OK":
                        saved.append(i)
                except OSError:
                    pass

        set_pairs("0")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("a-0", 6000)
        set_pairs("1")
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        for node in KEEPERS:
            pool.submit(app, node)
        try:
            for _ in range(3):
                sleep(3)
                if "--disk" in sys.argv:
                    for node in KEEPERS:
                        mesh.fault("disk", node=node, full=True, **{"for": "3s"})
                elif not CONTROL:
                    for do in ("kill", "start"):
                        for node in KEEPERS:
                            mesh.fault(do, node=node)
            sleep(3)
        finally:
            stop.set()
        got = list(pool.map(lambda i: mesh.client("b-0")("MGET", f"x{i}", f"y{i}"), list(saved)))
        halves = got.count(["2", "0"])
        return halves > 0, f"of {len(got)} pairs, site b shows {halves} as x = 2 and y = 0"


conclude(test)
