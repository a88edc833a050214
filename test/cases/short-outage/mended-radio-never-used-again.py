#!/usr/bin/env python3
"""When a good radio comes back, the feed must leave the thin tunnel that stood in for it.

a-0 has a radio to b-1 (20 ms, 40 Mbit/s) and a tunnel to b-0 (100 ms, 1 Mbit/s). Apps at a write 2 Mbit/s. The radio is down for 10 s.
Usage: FILE ATOLL [--control]. In the control the tunnel is down too for those 10 s, so it is never found thin.
"""

import os
import threading

from lib.case import CONTROL, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    links = [radio("ab-radio", ends=["a-0", "b-1"]), radio("ab-tunnel", rtt=100, mbit=1, ends=["a-0", "b-0"])]
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], links) as mesh:
        done = threading.Event()

        def load() -> None:
            client = mesh.client("a-2")
            while not done.wait(0.04):
                client("SET", os.urandom(8).hex(), os.urandom(6000).hex())

        loader = threading.Thread(target=load)
        loader.start()
        try:
            sleep(6)
            cut = ["ab-tunnel", "ab-radio"] if CONTROL else ["ab-radio"]
            for name in cut:
                mesh.fault("link", name=name, up=False)
            sleep(10)
            for name in reversed(cut):
                mesh.fault("link", name=name, up=True)
                sleep(1)
            sleep(15)
            client, began, tries, saved, served = mesh.client("b-1"), now(), 0, 0, 0
            while now() < began + 25:
                tries += 1
                saved += client("SET", "beds", str(now())) == "OK"
                served += not isinstance(client("GET", "beds"), Refusal)
                sleep(0.1)
        finally:
            done.set()
            loader.join()
        return saved < tries / 2, f"from 15 to 40 s after the radio was back, b-1 saved {saved} of {tries} writes and served {served} reads"


conclude(test)
