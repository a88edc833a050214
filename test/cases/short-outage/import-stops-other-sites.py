#!/usr/bin/env python3
"""An import at the host's site must not stop the small writes and the reads of the other sites.

There is no fault. Sites b and c each have a link of 4 Mbit/s to the host's site. `atoll import` loads 60,000 keys of 200 bytes
there, at its defaults. Apps at b and c set one small key each, and read another.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the import has --rate 1000)
"""

import base64
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.up import Mesh

ROWS = 60_000


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=lan), *(dict(name=s, nodes=2, ram_gib=[8], lan=lan) for s in "bc")],
        links=[dict(name="a" + s, between=["a", s], kind="radio", rtt="30ms", loss=0.02, mbit=4) for s in "bc"],
    )
    with Mesh(binary, plan) as m, ThreadPoolExecutor(4) as pool:
        with open(os.path.join(m.dir, "stock.csv"), "w") as file:
            file.write("key,value\n" + "".join(f"stock:{i},v{base64.b64encode(os.urandom(150)).decode()}\n" for i in range(ROWS)))
        done = threading.Event()

        def longest_gap(node: str, *command: str) -> float:
            c, served = m.conn(node), [time.monotonic()]
            while not done.wait(0.1):
                if not isinstance(c(*command), Refusal):
                    served.append(time.monotonic())
            return max(b - a for a, b in pairwise([*served, time.monotonic()]))

        writers = [pool.submit(longest_gap, n, "SET", f"team:{n}", "here") for n in ("b-0", "c-0")]
        readers = [pool.submit(longest_gap, n, "GET", "beds") for n in ("b-0", "c-0")]
        try:
            time.sleep(2)
            start = time.monotonic()
            command = [m.binary, "import", file.name, "--resp", m.nodes["a-2"]["resp"], *(["--rate", "1000"] if control else [])]
            if (load := subprocess.run(command, capture_output=True, text=True, timeout=120)).returncode:
                raise SetupError(load.stderr)
            took = time.monotonic() - start
            time.sleep(max(0, 50 - took))
        finally:
            done.set()
        write, read = (max(app.result() for app in apps) for apps in (writers, readers))
        return max(write, read) > 5, f"the import took {took:.1f} s; another site saved nothing for {write:.1f} s, and served no read for {read:.1f} s"


run(main)
