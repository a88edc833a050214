#!/usr/bin/env python3
"""With no fault, a new Go client with no token sees what was saved before it connected, also if several goroutines make its first reads.

An app saves a value at hq, starts a new client on a node 100 ms away, and reads the key in four goroutines.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control reads in one goroutine)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import subprocess
import time

from lib.case import run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="100ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        source = os.path.join(os.path.splitext(os.path.abspath(__file__))[0], "main.go")
        program = os.path.join(m.dir, "app")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        m.ask("hq-0", "SET", "beds", "none")
        time.sleep(2)
        words = [program, "1" if control else "4", m.nodes["hq-0"]["resp"], m.nodes["far-0"]["resp"]]
        missed = int(subprocess.run(words, stdout=subprocess.PIPE, check=True, timeout=60).stdout)
        return missed > 0, f"{missed} of 10 new clients missed the app's saved write"


run(main)
