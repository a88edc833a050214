#!/usr/bin/env python3
"""After a cut merge, MGET shows half of an MSET if the other side had also set one of its keys, and a SET followed in the merge.

Three wards have 300 beds. In a split, site a moves 10 from ward1 to ward2, and site b then saves ward1 again, unchanged.
In the merge site a moves 10 from ward1 to ward3. The radio drops again before the first move has reached site b.

Usage: FILE ATOLL [--control]. In the control site b writes nothing.
"""

from lib.case import CONTROL, SetupError, conclude, sleep
from lib.resp import Refusal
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
        sleep(0.5)
        if not CONTROL:
            b.insist("SET", "ward1", "100")
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        sleep(4)
        a.insist("SET", "ward1", "80")
        a.insist("SET", "ward3", "110")
        sleep(2)
        mesh.split("b")
        sleep(7)
        if (alone := [b.insist("GET", key) for key in WARDS]) != ["80", "100", "110"]:
            raise SetupError(f"the merge was not cut short: {alone}")
        got = b("MGET", *WARDS)
        return not isinstance(got, Refusal), f"site a had 80, 110, 110, and site b had 100 in each; MGET at b gives {got}"


conclude(test)
