#!/usr/bin/env python3
"""In one island with one host, a second SET NX succeeds and MGET shows half of an MSET, while a merge runs.

The control waits until the merge is done.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, now, sleep, until
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=4)]) as mesh:
        a, b = mesh.client("a-1"), mesh.client("b-0")
        a.insist("MSET", "left", "old", "right", "old")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 6000)
        first = b.insist("SET", "last-bed", "b", "NX")
        b.insist("MSET", "left", "new", "right", "new")
        sleep(2)
        mesh.fault("heal")
        healed = now()
        mesh.agree()
        sleep(max(0, healed + 5.5 - now()))
        if CONTROL:
            until("merge", lambda: a("MGET", "right", "last-bed") == ["new", "b"], 60)
            sleep(3)
        second, late = a.insist("SET", "last-bed", "a", "NX"), now() - healed
        b.insist("SET", "left", "other", "NX")  # It fails, and changes nothing.
        sleep(0.3)
        pair = a.insist("MGET", "left", "right")
        return first == second or pair != [
            "new",
            "new",
        ], f"{late:.1f} s after the heal, under one host: the two SET NX got {first} and {second}, and MGET gave {pair}"


if __name__ == "__main__":
    conclude(test)
