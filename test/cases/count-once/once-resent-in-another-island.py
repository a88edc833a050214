#!/usr/bin/env python3
"""An ATOLL.ONCE increment that ran in two islands must be in the total once after the merge.

In the control the second island gets another ID, and both count.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab")]) as mesh:
        left, moved = mesh.client("a-1"), mesh.client("b-0")
        left.insist("SET", "beds", "40")
        sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        left.insist("ATOLL.ONCE", "admit", "DECR", "beds")
        moved.insist("ATOLL.ONCE", "another" if CONTROL else "admit", "DECR", "beds")
        mesh.fault("heal")
        mesh.agree()
        sleep(5)
        last = {client.insist("GET", "beds") for client in (left, moved)}
        return last != {"38" if CONTROL else "39"}, f"each island took a bed from 40, and after the merge they read {last}"


if __name__ == "__main__":
    conclude(test)
