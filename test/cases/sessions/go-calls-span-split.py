#!/usr/bin/env python3
"""In a split a Go client works on one side (clients.md), also when goroutines share it.

Four apps each list a cache and a keeper. A split leaves two caches as an island. Each app then makes a few Sets and
Gets at once. They have no watch, and no node fails.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control makes the same calls one after another)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import subprocess
import time

from lib.case import SetupError, run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=5, ram_gib=[64, 32, 16, 2], lan=dict(rtt="4ms", mbit=300))])
    with Mesh(binary, plan) as m:
        source = os.path.join(os.path.splitext(os.path.abspath(__file__))[0], "main.go")
        program = os.path.join(m.dir, "app")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        apps = [
            subprocess.Popen([program, "serial" if control else "together", m.nodes[near]["resp"], m.nodes["a-2"]["resp"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            for near in ["a-3", "a-4"] * 2
        ]
        try:
            if any(app.stdout.readline() != "ready\n" for app in apps):
                raise SetupError("an app did not start")
            time.sleep(1)
            m.fault(do="split", sides=[["a-3", "a-4"], ["rest"]])
            time.sleep(6)
            if any(m.ask(node, "SET", "probe", 1) != "OK" for node in ("a-2", "a-3", "a-4")):
                raise SetupError("an island saves nothing")
            for app in apps:
                print(file=app.stdin, flush=True)
                time.sleep(0.5)
            answers = [app.communicate(timeout=40)[0] for app in apps]
        finally:
            for app in apps:
                app.kill()
                app.wait()
        print(*answers, sep="")
        stuck = sum("<nil>" not in a for a in answers)
        return stuck > 0, f"{stuck} of {len(apps)} clients could then neither read nor write on any node for 7 s"


run(main)
