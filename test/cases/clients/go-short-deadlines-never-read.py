#!/usr/bin/env python3
"""A new Go client whose calls have short deadlines must come to read from a sound node beside it.

There is no fault. The app's site is 600 ms from the host, and its node serves reads in under 1 ms. The app only reads, and gives each call 500 ms.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control gives each call 2 s)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import subprocess
import time

from lib.case import SetupError, run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="1ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=2, ram_gib=[8, 8], lan=lan)],
        links=[dict(name="dish", between=["hq", "far"], kind="radio", rtt=os.environ.get("RTT", "600ms"), mbit=100)],
    )
    with Mesh(binary, plan) as m:
        source = os.path.join(os.path.splitext(os.path.abspath(__file__))[0], "main.go")
        program = os.path.join(m.dir, "app")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        if m.ask("hq-0", "SET", "beds", 12) != "OK":
            raise SetupError("the write was not saved")
        time.sleep(3)
        words = [program, "2s" if control else os.environ.get("DEADLINE", "500ms"), m.nodes["far-0"]["resp"], m.nodes["far-1"]["resp"]]
        calls, served = subprocess.run(words, capture_output=True, text=True, check=True, timeout=30).stdout.split()
        if m.ask("far-0", "GET", "beds") != "12":
            raise SetupError("the node does not serve")
        return 2 * int(served) < int(calls), f"{served} of {calls} reads were served in 10 s, with no fault"


run(main)
