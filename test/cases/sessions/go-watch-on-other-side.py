#!/usr/bin/env python3
"""A Go client is one session, its watches included, and works on its own side of a split.

The client lists the nodes a-1 and a-3, and watches a counter. a-1 restarts, so the watch moves to a-3. Later a split
parts the two. The client adds 100, which a-1 saves. Then an app on the other side adds 1.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control does not restart a-1)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import subprocess
import threading
import time

from lib.case import SetupError, need, run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=4, ram_gib=[64, 32, 16, 8], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:
        source = os.path.join(os.path.splitext(os.path.abspath(__file__))[0], "main.go")
        program = os.path.join(m.dir, "app")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        app = subprocess.Popen([program, m.nodes["a-1"]["resp"], m.nodes["a-3"]["resp"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            lines = []
            threading.Thread(target=lambda: [lines.append(line.strip()) for line in app.stdout], daemon=True).start()

            def add():
                def answers():
                    return [line for line in lines if line.startswith("add")]

                before = len(answers())
                print(file=app.stdin, flush=True)
                need(20, "the app is silent", lambda: len(answers()) > before)
                return answers()[-1]

            need(20, "the watch did not start", lambda: "synced" in lines)
            if not control:
                m.fault(do="kill", node="a-1")
                need(20, "the watch did not move", lambda: lines.count("synced") > 1)
                m.fault(do="start", node="a-1")
                need(30, "the mesh did not settle", m.settled)
            time.sleep(3)
            m.fault(do="split", sides=[["a-0", "a-1"], ["rest"]])
            time.sleep(6)
            if add() != "add 100":
                raise SetupError(f"the first add: {lines}")
            time.sleep(3)
            after = len(lines)
            if m.ask("a-3", "INCR", "beds") not in (1, 101):
                raise SetupError("the other side saved nothing")
            time.sleep(2)
            lower = [line for line in lines[after:] if line.startswith("watch") and int(line.split()[1]) < 100]
            second = add()
            return bool(lower) or "failed" in second, f"after its own saved add of 100, lower totals from its watch: {lower}; its next add: {second}"
        finally:
            app.kill()
            app.wait()


run(main)
