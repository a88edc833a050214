#!/usr/bin/env python3
"""In a merge, MGET must not show a compare-and-set of one key of an MSET beside the other key's value from before that MSET.

Site b runs MSET left new right new in a split. After the heal an app at a runs SET left newer IFEQ new, which succeeds, and
then MGET left right. No order of those writes gives (newer, old). The control waits until the merge is done.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep, until
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=4)]) as mesh:
        a, b = mesh.client("a-1"), mesh.client("b-0")
        a.insist("MSET", "left", "old", "right", "old")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 6000)
        b.insist("MSET", "left", "new", "right", "new")
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        sleep(5.5)
        if CONTROL:
            until("merge", lambda: a("GET", "right") == "new", 60)
        swapped = a.insist("SET", "left", "newer", "IFEQ", "new")
        pair = a.insist("MGET", "left", "right")
        return pair != ["newer", "new"], f"SET left newer IFEQ new got {swapped}, and then MGET left right gave {pair}"


if __name__ == "__main__":
    conclude(test)
