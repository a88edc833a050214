#!/usr/bin/env python3
"""A Go call stops trying after RetryFor.

640 goroutines each make one Set, with a RetryFor of 4 s, while their only node is frozen for 16 s.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has 64 goroutines)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import subprocess

from lib.case import run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 16], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        source = os.path.join(os.path.splitext(os.path.abspath(__file__))[0], "main.go")
        program = os.path.join(m.dir, "app")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        m.fault(**{"do": "pause", "node": "a-2", "for": "16s"})
        done = subprocess.run([program, "64" if control else "640", m.nodes["a-2"]["resp"]], capture_output=True, text=True, check=True, timeout=50)
        longest = done.stdout
        return float(longest) > 8, f"with a RetryFor of 4 s, the longest call took {float(longest):.1f} s"


run(main)
