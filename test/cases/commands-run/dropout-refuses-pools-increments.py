#!/usr/bin/env python3
"""A short dropout of an app's network must not make its node refuse increments that nobody has sent twice.

Ten connections of one app count on one key, each waiting for its reply. None times out, closes or sends anything again.
The app's network drops out for 1 s, six times. Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control each connection has its own key)
"""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.case import run
from lib.firewall import nft
from lib.resp import Refusal
from lib.up import Mesh

NODE, POOL, DROPOUTS = "a-2", 10, 6


def main(binary: str, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m, ThreadPoolExecutor(POOL) as pool:
        port, done = m.nodes[NODE]["resp"].rsplit(":", 1)[1], threading.Event()
        keys = [f"hits:{i}" if control else "hits" for i in range(POOL)]

        def count(key: str) -> list[object]:
            c, replies = m.conn(NODE, 30), []
            while not done.wait(0.002):
                replies.append(c("INCR", key))
            return replies

        counters = [pool.submit(count, key) for key in keys]
        try:
            for _ in range(DROPOUTS):
                time.sleep(2)
                nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp sport {port} drop; tcp dport {port} drop; }}; }}")
                time.sleep(1)
                nft("delete table ip fade")
            time.sleep(2)
        finally:
            done.set()
        replies = [reply for counter in counters for reply in counter.result()]
        refused = [reply for reply in replies if isinstance(reply, Refusal) and "w:resent" in reply]
        total = sum(int(m.ask(NODE, "GET", key)) for key in set(keys))
        return bool(refused), f"{len(refused)} of {len(replies)} increments were taken for resends in {DROPOUTS} dropouts; {total} were counted"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
