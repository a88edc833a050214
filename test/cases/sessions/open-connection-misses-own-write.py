#!/usr/bin/env python3
"""A client that moves to a connection that was already open, as in a pool over two nodes, must see its own saved write.

There is no fault. Usage: FILE ATOLL [--control]. The control carries the session's token along.
"""

from lib.case import CONTROL, conclude
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], [radio("ab", rtt=100)]) as mesh:
        near, far, missed = mesh.client("a-2"), mesh.client("b-0"), 0
        far.insist("GET", "count")  # only a connection's first read waits to catch up
        for n in range(1, 21):
            near.insist("SET", "count", str(n))
            if CONTROL:
                far.insist("ATOLL.SESSION", near("ATOLL.SESSION"))
            missed += far.insist("GET", "count") != str(n)
        return missed > 0, f"{missed} of 20 reads on the other connection missed the client's write"


conclude(test)
