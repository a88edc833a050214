#!/usr/bin/env python3
"""A slow Go watch gets each key's latest value, or is told that it is 2 s behind, and stays inside its session.

One key is set 50 times a second. A watch loop takes 100 ms over each event. After 12 s it reads the key with the same
client, in the same goroutine, and then takes its next event. There is no fault.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control's loop takes no time)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import subprocess
import time

from lib.case import SetupError, run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 16], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        source = os.path.join(os.path.splitext(os.path.abspath(__file__))[0], "main.go")
        program = os.path.join(m.dir, "app")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        app = subprocess.Popen([program, "0s" if control else "100ms", m.nodes["a-2"]["resp"]], stdout=subprocess.PIPE, text=True)
        try:
            writer, end = m.conn("a-0"), time.monotonic() + 25
            while app.poll() is None:
                if time.monotonic() > end:
                    raise SetupError("the app did not end")
                writer("SET", "pos", int(time.time() * 1000))
                time.sleep(0.02)
            age, lower, told = app.stdout.read().split()
        finally:
            app.kill()
            app.wait()
        return int(age) > 2500 and told == "0", f"the watch gave a value written {age} ms before, after {told} Interrupted; below the version just read: {lower}"


run(main)
