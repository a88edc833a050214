#!/usr/bin/env python3
"""A site is not left short of keepers, so one crash in a split costs at most 5 s.

Usage: python3 FILE ATOLL_BINARY [--control]. In the control the three new nodes have less RAM than the old ones.
"""

import os
import sys
import time

from lib import relayed
from lib.lanes import Measured, thin
from lib.resp import Refusal

RAM = 4 if "--control" in sys.argv else 16
NODES = {"a": ["hq", 64], "b": ["hq", 63], **{n: ["north", 8] for n in "cde"}, **{n: ["north", RAM] for n in "xyz"}}


plain_bound = relayed.bound
relayed.bound = lambda kind: Measured(fileno=plain_bound(kind).detach())


def test(mesh, control):
    mesh.up("abcde")
    for first in range(0, 12000, 100):
        mesh.must("a", "MSET", *[w for i in range(first, first + 100) for w in ("map:%d" % i, os.urandom(500).hex())])
    time.sleep(3)
    # The new nodes share 5 Mbit/s of Wi-Fi. It stands for a larger store on a faster network.
    mesh.delay = thin(lambda a, b: (a in "xyz") != (b in "xyz") and (a in "xyz", 5))
    for n in "xyz":
        mesh.start(n)
    time.sleep(1)
    for _ in range(30):
        keepers = [n for n in "cdexyz" if mesh.info(n)["role"] == "keeper"]
        if len(keepers) < 2:
            break
        time.sleep(0.2)
    print("north's keepers:", keepers, "; status:", mesh.cli("d", "status").stdout.splitlines()[0])
    # The site drops off, and one of its nodes loses power.
    mesh.split("ab")
    for n in keepers[:1]:
        mesh.stop(n)
    time.sleep(15)
    reads = {n: mesh.ask(n, "GET", "map:7") for n in mesh.procs if n not in "ab"}
    refused = {n: str(r) for n, r in reads.items() if isinstance(r, Refusal)}
    return bool(refused), "north had %d whole copies; 15 s after a split and one crash, %d of its 5 nodes refuse reads: %s" % (len(keepers), len(refused), set(refused.values()) or "")


relayed.run_threaded(NODES, test)
