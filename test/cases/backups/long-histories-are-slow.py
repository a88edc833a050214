#!/usr/bin/env python3
"""A backup must not take many times as long for each conflict when the keys' histories are long.

One mesh has 1,200 keys with 100 conflicts each, and another 100 keys with 6,000 each. There is no fault.
Usage: FILE ATOLL [--control]. In the control those have 1,200 each.
"""

import os
import time

from lib.case import SetupError, run
from lib.stress import Mesh


def microseconds_each(binary: str, keys: int, length: int) -> float:
    with Mesh(binary) as mesh:
        host, _, node = mesh.start()
        app = host.client()
        teams = [range(first, first + 100) for first in range(0, keys, 100)] * length
        for first in range(0, len(teams), 200):
            app.pipeline([["ATOLL.REPLACE", *[w for t in some for w in (f"team:{t}", os.urandom(8).hex())]] for some in teams[first : first + 200]])
        time.sleep(2)
        start = time.monotonic()
        done = mesh.run("backup", os.path.join(mesh.dir, "backup"), "--resp", f"127.0.0.1:{node.resp}", timeout=60)
        if done.returncode or int(done.stderr.split()[-2]) < keys * length * 0.9:
            raise SetupError(done.stderr)
        return (time.monotonic() - start) * 1e6 / (keys * length)


def test(binary: str, control: bool) -> tuple[bool, str]:
    short, long = microseconds_each(binary, 1200, 100), microseconds_each(binary, 100, 1200 if control else 6000)
    return long > 3 * short, f"a backup took {short:.0f} µs for each conflict with short histories, and {long:.0f} µs with longer ones"


run(test)
