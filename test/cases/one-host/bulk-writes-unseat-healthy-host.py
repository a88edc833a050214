#!/usr/bin/env python3
"""Bulk writes at the host's own site, with no fault, must not stop that site for over 5 s, nor send the host to and fro.

Site a has the two best nodes, and site b three small ones, over a sound radio of 3 Mbit/s. An app at a-1 writes 6 Mbit/s for 50 s.
Usage: FILE ATOLL [--control]. In the control a has four nodes, so that b is not the larger side.
"""

import base64
import os
import threading

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    ram = (64, 32, 16, 16) if CONTROL else (64, 32)
    with Sites([site("a", *ram), site("b", 8, 8, 8)], [radio("ab", rtt=30, mbit=3)]) as mesh:
        sleep(3)
        end, bulk = now() + 50, []

        def load() -> None:
            client, due = mesh.client("a-1"), now()
            while now() < end:
                due = max(due + 0.032, now() - 0.2)
                sleep(max(0, due - now()))
                bulk.append(client("SET", os.urandom(8).hex(), base64.b64encode(os.urandom(3000)).decode()))

        loaders = [threading.Thread(target=load) for _ in range(8)]
        for loader in loaders:
            loader.start()
        client, hosts, saved, longest = mesh.client("a-0"), ["a-0"], now(), 0.0
        while now() < end:
            reply = client("SET", "beds", str(now()))
            longest = max(longest, now() - saved)
            if reply == "OK":
                saved = now()
            if (host := mesh.status("a-0")["host"]) not in ("", None, hosts[-1]):
                hosts.append(host)
            sleep(0.1)
        for loader in loaders:
            loader.join()
        text = f"the host's site went {longest:.1f} s with no saved write; {bulk.count('OK')} bulk writes saved; hosts: {hosts}"
        return longest > 5 or len(hosts) > 2, text


conclude(test)
