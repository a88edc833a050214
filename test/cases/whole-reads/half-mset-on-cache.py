#!/usr/bin/env python3
"""MGET must never show half of an MSET when no merge runs.

An app at hq keeps writing MSET from N to N. An app on the cache hq-4 polls GET from. Then one split takes
hq's keepers away, and the cache turns to the keepers of the other site, which lack the last few writes.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control polls with MGET from to)
"""

import threading
import time

from lib.case import need, run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    lan = dict(rtt="1ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=5, ram_gib=[64, 32, 16, 4], lan=lan), dict(name="far", nodes=2, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="60ms", mbit=50)],
    )
    with Mesh(binary, plan) as m:
        cache, stop, halves, reads = "hq-4", threading.Event(), [], 0
        need(30, "hq-4 is not a cache", lambda: m.info(cache)["atoll_role"] == "cache")

        def loop(node, command):
            try:
                c, n = m.conn(node), 0
                while not stop.is_set():
                    c(*command(n := n + 1))
            except OSError:
                pass

        for args in [("hq-0", lambda n: ("MSET", "from", n, "to", n)), (cache, lambda n: ("MGET", "from", "to") if control else ("GET", "from"))]:
            threading.Thread(target=loop, args=args, daemon=True).start()
        time.sleep(2)
        m.fault(do="split", sides=[["hq-0", "hq-1", "hq-2"], ["rest"]])
        time.sleep(8)  # the cache's island has settled, and has nothing to merge
        stop.set()
        for _ in range(10):
            pair = m.ask(cache, "MGET", "from", "to")
            reads += not isinstance(pair, Refusal)
            if not isinstance(pair, Refusal) and pair[0] != pair[1]:
                halves.append(pair)
            time.sleep(0.3)
        print("on the cache:", pair, " on its keeper:", m.ask("far-0", "MGET", "from", "to"))
        return bool(halves), f"{len(halves)} of {reads} served MGETs showed half of an MSET {halves[:1]}"


run(main)
