#!/usr/bin/env python3
"""One command at hq, on keys that a merge has yet to bring, must not stop every write at the far site.

A site behind a 1 Mbit/s radio saves 150 reports of 10 kB in a split. 6 s after the heal an app at hq deletes them with one DEL,
and repeats that on TRYAGAIN. An app at the far site sets one small key of its own all the while. The control sends no DEL.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
from base64 import b64encode
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from lib.case import CONTROL, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Client, Sites, radio, site

REPORTS = [f"report:{i}" for i in range(150)]


def longest_gap(client: Client, end: float) -> tuple[float, dict[str, int]]:
    saved, gap, said = now(), 0.0, Counter[str]()
    while now() < end:
        reply = client("SET", "position", "here")
        said[reply.split()[0]] += 1
        gap = max(gap, now() - saved)
        if reply == "OK":
            saved = now()
        sleep(0.05)
    return gap, dict(said)


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=40, mbit=1)]) as mesh, ThreadPoolExecutor() as pool:
        hq, far = mesh.client("a-1"), mesh.client("b-1")
        mesh.split("b")
        sleep(4)
        for key in REPORTS:
            far.insist("SET", key, b64encode(os.urandom(7500)).decode())
        mesh.bulk("b-0", 1000)
        mesh.fault("heal")
        mesh.agree()
        sleep(6)
        end, tries = now() + 25, 0
        writer = pool.submit(longest_gap, far, end)
        sleep(1)
        while not CONTROL and now() < end:
            tries += 1
            if not isinstance(hq("DEL", *REPORTS), Refusal):
                break
        gap, said = writer.result()
        return gap > 5, f"hq sent its DEL {tries} times, and the far site saved no plain SET for {gap:.1f} s: {said}"


if __name__ == "__main__":
    conclude(test)
