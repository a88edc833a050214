#!/usr/bin/env python3
"""Other traffic's queue on the host's only link must not stop any site's writes for over 5 s.

Site a has the two best nodes, and site b three small ones. Apps at both write 1 Mbit/s, and other traffic keeps 1.2 s of queue from a to b.
Usage: FILE ATOLL [--control]. In the control there is no other traffic.
"""

import base64
import os
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8, 8)], [radio("ab", queue="3s")]) as mesh, ThreadPoolExecutor(140) as pool:
        end = now() + 32

        def write(node: str, i: int) -> list[float]:
            sleep(i / 60)
            client, saved = mesh.client(node), []
            while (began := now()) < end:
                if client("SET", f"{node}:{i}", base64.b64encode(os.urandom(2000)).decode()) == "OK":
                    saved.append(now())
                sleep(max(0, began + 1 - now()))
            return saved

        writers = {node: [pool.submit(write, node, i) for i in range(60)] for node in ("a-1", "b-1")}
        sleep(12)
        if not CONTROL:
            mesh.fault("link", name="ab", crowd="1200ms")
        waits = {}
        for node, apps in writers.items():
            times = sorted([end, *(at for app in apps for at in app.result())])
            waits[node] = round(max(b - a for a, b in pairwise(times)), 1)
        return max(waits.values()) > 5, f"the longest times with no saved write were {waits}"


conclude(test)
