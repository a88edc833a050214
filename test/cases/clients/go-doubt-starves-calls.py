#!/usr/bin/env python3
"""A Go client with a healthy node in its list writes again within 5 s of a fault.

The client uses a-2, lists a-1 too, and has writes in flight. A split parts the two. The app cannot reach the other side
either, so a-1 is silent (it is frozen here). Four seconds later, when a-2's island has a host, the app starts 90 new Sets.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has no write in flight at the fault)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import signal
import subprocess
import time

from lib.case import SetupError, run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=4, ram_gib=[64, 32, 16, 8], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:
        source = os.path.join(os.path.splitext(os.path.abspath(__file__))[0], "main.go")
        program = os.path.join(m.dir, "app")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        command = [program, "quiet" if control else "busy", m.nodes["a-2"]["resp"], m.nodes["a-1"]["resp"]]
        app = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            if app.stdout.readline() != "ready\n":
                raise SetupError("the app did not start")
            time.sleep(1)
            m.fault(do="split", sides=[["a-0", "a-1"], ["rest"]])
            os.kill(m.pids()["a-1"], signal.SIGSTOP)
            time.sleep(4)
            print(file=app.stdin, flush=True)
            direct = 0
            for _ in range(90):
                start = time.monotonic()
                if m.ask("a-2", "SET", "probe", 1) != "OK":
                    raise SetupError("the client's own node is not healthy")
                direct = max(direct, time.monotonic() - start)
                time.sleep(0.1)
            calls = [line.split(" ", 1) for line in app.communicate(timeout=40)[0].splitlines()]
        finally:
            app.kill()
            app.wait()
        waits, errors = [float(w) for w, _ in calls], [e for _, e in calls if e != "<nil>"]
        print(sorted(waits), errors[:1])
        late = sum(w > 5 for w in waits)
        return late > 0, f"{late} of {len(calls)} new writes waited over 5 s (longest {max(waits)} s), {len(errors)} failed; a-2 itself took at most {direct:.2f} s"


run(main)
