#!/usr/bin/env python3
"""MGET shows no SET that followed an MSET of its key beside the other key's value from before that MSET.

Site a runs MSET left new right new in a split. Site b rejoins over a thin radio, sets right to newer, and drops off again.
Usage: FILE ATOLL [--control]. In the control the merge ends first.
"""

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=2)]) as mesh:
        a, b = mesh.client("a-0"), mesh.client("b-1")
        a.insist("MSET", "left", "old", "right", "old")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("a-0", 16 if CONTROL else 4000)
        a.insist("MSET", "left", "new", "right", "new")
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        sleep(3)
        b.insist("SET", "right", "newer")
        mesh.split("b")
        sleep(6)
        pair = b("MGET", "left", "right")
        return pair == ["old", "newer"], f"6 s into the second split, MGET left right gave {pair!r}"


conclude(test)
