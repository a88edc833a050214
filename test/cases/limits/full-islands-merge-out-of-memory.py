#!/usr/bin/env python3
"""Keepers must not run out of memory when several islands merge that have each filled the store.

Each node may use 350 MB. Four pairs run one after another, and write until the store is full. Then all start. Needs prlimit.
Usage: FILE ATOLL [--control]. In the control only the first two pairs write.
"""

import os
import time
from pathlib import Path

from lib.case import SetupError, run
from lib.stress import Mesh

LIMIT = ["prlimit", "--data=350000000"]


def fill(node) -> int:
    end, app = time.monotonic() + 25, None
    while time.monotonic() < end:
        try:
            app = app or node.client()
            if "store is full" in app("SET", os.urandom(8).hex(), os.urandom(64000)):
                return app("DBSIZE")
        except OSError:
            time.sleep(0.1)
    raise SetupError("the store did not fill")


def test(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, ["keeper"] * 8) as mesh:
        nodes = mesh.start(LIMIT)
        time.sleep(2)
        for node in nodes:
            node.kill()
        keys = 0
        for first in range(0, 4 if control else 8, 2):
            pair = nodes[first : first + 2]
            for node in pair:
                node.start(LIMIT)
            keys += fill(pair[0])
            for node in pair:
                node.kill()
        for node in nodes:
            node.start(LIMIT)
        end = time.monotonic() + 25
        while time.monotonic() < end and all(node.process.poll() is None for node in nodes):
            time.sleep(0.2)
        crashed = [node.name for node in nodes if "fatal error" in Path(node.log).read_text(errors="replace")]
        counts = [node.client()("DBSIZE") for node in nodes if node.process.poll() is None]
        return counts != [keys] * len(nodes), f"in the merge {crashed or 'none'} crashed; of {keys} keys, the rest count {counts}"


run(test)
