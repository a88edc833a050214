#!/usr/bin/env python3
"""After a cut merge, MGET and an export show a mix that never existed, if a second MSET shares a key with the first.

Three wards have 300 beds. In a split, site a moves 10 from ward1 to ward2. In the merge it moves 10 from ward1 to ward3.
The radio drops again before the first move has reached site b. With --control the second move is made by DECRBY and INCRBY.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import subprocess
import sys

from lib.case import CONTROL, SetupError, conclude, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site

WARDS = ["ward1", "ward2", "ward3"]


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=2)]) as mesh:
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
            a.insist("MSET", "ward1", "80", "ward3", "110")
        sleep(2)
        mesh.split("b")
        sleep(7)
        if (alone := [b.insist("GET", key) for key in WARDS]) != ["80", "100", "110"]:
            raise SetupError(f"the merge was not cut short: {alone}")
        got = b("MGET", *WARDS)
        words = [sys.argv[1], "export", "--format", "csv", "--prefix", "ward", "--resp", mesh.nodes["b-0"]["resp"]]
        export = subprocess.run(words, capture_output=True, text=True, timeout=20, check=False)
        refused = isinstance(got, Refusal) and got.startswith("STALE") and export.returncode == 1 and "ward1" in export.stderr and "ward" not in export.stdout
        return not refused, f"MGET at b gives {got}; its export exits {export.returncode} with {export.stdout.split()} and {export.stderr!r}"


if __name__ == "__main__":
    conclude(test)
