#!/usr/bin/env python3
"""MGET shows no half of an MSET, also after the nodes of a cut-off site are forgotten.

Usage: FILE ATOLL [--control]. Site b runs one MSET in a split. It rejoins over a thin radio, an app at a fails a SET NX of one key,
and b drops off again. The operator then forgets b's nodes. The control forgets nothing.
"""

import subprocess

from lib.case import CONTROL, SetupError, conclude, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=1)]) as mesh:
        mesh.client("b-0").insist("MSET", "left", "old", "right", "old")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 4000)
        mesh.client("b-0").insist("MSET", "left", "new", "right", "new")
        mesh.fault("heal")
        mesh.agree()
        sleep(3)
        mesh.client("a-1").insist("SET", "left", "other", "NX")  # It fails, and changes nothing.
        sleep(1)
        mesh.split("b")
        sleep(8)
        command = [mesh.binary, "forget", "b-0", "b-1", "--resp", mesh.nodes["a-1"]["resp"]]
        if not CONTROL and subprocess.run(command, capture_output=True, timeout=30, check=False).returncode:
            raise SetupError("forget was refused")
        sleep(6)
        pair = mesh.client("a-1")("MGET", "left", "right")
        return pair == ["new", "old"], f"MGET left right gave {pair!r}"


if __name__ == "__main__":
    conclude(test)
