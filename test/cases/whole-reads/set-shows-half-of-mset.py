#!/usr/bin/env python3
"""After a cut merge, MGET shows a mix that never existed, if plain SETs follow an MSET that the host lacks.

Three wards have 300 beds. In a split, site a moves 10 from ward1 to ward2. In the merge it moves 10 from ward1 to ward3.
The radio drops again before the first move has reached site b. With --control the second move is made by DECRBY and INCRBY.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, sleep
from lib.up import Sites, radio, site

WARDS = ["ward1", "ward2", "ward3"]


def test() -> tuple[bool, str]:
    with Sites([site("a", 8, 8), site("b", 64, 32)], [radio("ab", mbit=2)]) as mesh:
        a, b = mesh.client("a-1"), mesh.client("b-0")
        a.insist("MSET", "ward1", "100", "ward2", "100", "ward3", "100")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("a-0", 6000)
        a.insist("MSET", "ward1", "90", "ward2", "110")
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        sleep(4)
        if CONTROL:
            a.insist("DECRBY", "ward1", "10")
            a.insist("INCRBY", "ward3", "10")
        else:
            a.insist("SET", "ward1", "80")
            a.insist("SET", "ward3", "110")
        sleep(2)
        mesh.split("b")
        sleep(7)
        if (alone := [b.insist("GET", key) for key in WARDS]) != ["80", "100", "110"]:
            raise SetupError(f"the merge was not cut short: {alone}")
        got = b("MGET", *WARDS)
        return got == alone, f"the wards always had 300 beds, and MGET at b gives {got}"


if __name__ == "__main__":
    conclude(test)
