#!/usr/bin/env python3
"""A backup has no MSET in part, also in a split that has cut a merge short.

Site b runs one MSET of two new keys in a split. It rejoins over a thin radio, an app at a fails a SET NX of one key, and b drops off again.
Site a then takes a backup. The control sends no SET NX.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import subprocess

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=1)]) as mesh:
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 4000)
        mesh.client("b-0").insist("MSET", "k:left", "new", "k:right", "new")
        mesh.fault("heal")
        mesh.agree()
        sleep(3)
        if not CONTROL:
            mesh.client("a-1").insist("SET", "k:left", "other", "NX")  # It fails, and changes nothing.
        sleep(1)
        mesh.split("b")
        sleep(8)
        read = mesh.client("a-1")("MGET", "k:left", "k:right")
        command = [mesh.binary, "backup", mesh.dir / "file", "--prefix", "k:", "--resp", mesh.nodes["a-1"]["resp"]]
        done = subprocess.run(command, capture_output=True, text=True, timeout=85, check=False)
        return "Backed up 1 key" in done.stderr, f"MGET gave {read!r}, and the backup said {done.stderr.strip()!r}"


if __name__ == "__main__":
    conclude(test)
