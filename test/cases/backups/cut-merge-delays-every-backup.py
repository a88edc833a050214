#!/usr/bin/env python3
"""With no merge running, the status does not say `merging`, and a backup neither waits for one nor warns of one.

Site b rejoins over a thin radio, drops off in mid-merge, and is written off. In the control it never rejoins.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import json
import subprocess

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=1)]) as mesh:
        mesh.client("a-0").insist("SET", "beds", "12")
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 4000)
        if not CONTROL:
            mesh.fault("heal")
            mesh.agree()
            sleep(4)
            mesh.split("b")
        sleep(8)
        mesh.fault("kill", node="b")
        for node in ("b-0", "b-1"):
            mesh.client("a-1").insist("ATOLL.FORGET", node, "LOST")
        sleep(3)
        status, began = json.loads(mesh.client("a-1")("ATOLL.MESH")), now()
        command = [mesh.binary, "backup", mesh.dir / "file", "--resp", mesh.nodes["a-1"]["resp"]]
        said = subprocess.run(command, capture_output=True, text=True, timeout=85, check=False).stderr.strip()
        took = now() - began
        return took > 10 or "merge" in said, f"merging is {status['merging']}, with merges {status['merges']}; the backup took {took:.0f} s and said {said!r}"


if __name__ == "__main__":
    conclude(test)
