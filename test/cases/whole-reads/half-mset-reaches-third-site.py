#!/usr/bin/env python3
"""A third site must not show half of an MSET that an unfinished merge has left at its neighbour.

Three sites are apart, and b runs MSET left new right new. Then b rejoins a over a thin radio, and an app at a fails a SET left NX.
Before b's parcel has come, b drops off again, and c joins a. An app at c reads both keys. No node restarts. The control sends no SET NX.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8), site("c", 16, 16)], [radio("ab", mbit=2), radio("ac")]) as mesh:
        a, b, c = (mesh.client(n) for n in ("a-1", "b-0", "c-1"))
        a.insist("MSET", "left", "old", "right", "old")
        sleep(1)
        mesh.fault("split", sides=[["a"], ["b"], ["c"]])
        sleep(4)
        mesh.bulk("b-0", 4000)
        b.insist("MSET", "left", "new", "right", "new")
        mesh.split("c")
        mesh.agree("a-0", "a-1", "b-0", "b-1")
        sleep(3)
        if not CONTROL:
            a.insist("SET", "left", "other", "NX")  # It fails, and changes nothing.
        sleep(1)
        mesh.fault("split", sides=[["a"], ["b"], ["c"]])
        sleep(5)
        mesh.split("b")
        mesh.agree("a-0", "a-1", "c-0", "c-1")
        sleep(10)
        at_a, at_c = a("MGET", "left", "right"), c("MGET", "left", "right")
        return ["new", "old"] in (at_a, at_c), f"10 s after c joined a, MGET left right gave {at_c} at c, and {at_a!r} at a"


if __name__ == "__main__":
    conclude(test)
