#!/usr/bin/env python3
"""A backup with no warning has every write of its island, also on a cache that restarted during a merge.

Usage: FILE ATOLL [--control]. Site b saves MSETs in a split. The link returns, and a cache of site a restarts.
`backup --prefix` begins there 2 s after it sees every member. In the control the cache does not restart.
"""

import json
import os
import re
import subprocess
from contextlib import suppress

from lib.case import CONTROL, conclude, sleep, until
from lib.up import Sites, radio, site

MSETS, KEYS = 25, 41  # so that a count shows a part of one
A, CACHE = [f"a-{i}" for i in range(5)], "a-4"


def has_met(mesh: Sites) -> bool:
    with suppress(OSError, ValueError):
        return bool(json.loads(mesh.client(CACHE)("ATOLL.MESH"))["members"] == len(mesh.nodes))
    return False


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 24, 2, 1), site("b", 16, 8)], [radio("ab", rtt=300, mbit=4)]) as mesh:
        until("cache", lambda: mesh.status(CACHE)["role"] == "cache")
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        mesh.agree(*A)
        client = mesh.client("b-0")
        for i in range(MSETS):
            client.insist("MSET", *[word for j in range(KEYS) for word in (f"k:{i}:{j}", os.urandom(2000).hex())])
        sleep(3)
        mesh.fault("heal")
        until("heal", lambda: has_met(mesh))
        if not CONTROL:
            mesh.fault("kill", node=CACHE)
            mesh.fault("start", node=CACHE)
        until("return", lambda: has_met(mesh))
        sleep(2)
        command = [mesh.binary, "backup", mesh.dir / "file", "--prefix", "k:", "--resp", mesh.nodes[CACHE]["resp"]]
        done = subprocess.run(command, capture_output=True, text=True, timeout=90, check=False)
        counted = re.search(r"Backed up (\d+) key", done.stderr)
        short = counted is not None and int(counted[1]) < MSETS * KEYS and "warning" not in done.stderr
        return short, f"{MSETS} MSETs of {KEYS} keys were saved, and the backup said {done.stderr.strip()!r}"


if __name__ == "__main__":
    conclude(test)
