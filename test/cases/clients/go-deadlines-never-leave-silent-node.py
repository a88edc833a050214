#!/usr/bin/env python3
"""A Go client moves to its next address when its node falls silent, also if each call has a deadline.

The client has three addresses and its defaults, and gives each call 2.9 s. Its node, which is neither host nor standby, is frozen for 30 s.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control gives each call 5 s)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import signal
import subprocess

from lib.case import SetupError, run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 16], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        source = os.path.join(os.path.splitext(os.path.abspath(__file__))[0], "main.go")
        program = os.path.join(m.dir, "app")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        addresses = [m.nodes[n]["resp"] for n in ("a-2", "a-1", "a-0")]
        app = subprocess.Popen([program, "5s" if control else "2.9s", *addresses], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            if app.stdout.readline() != "ready\n":
                raise SetupError("the app did not start")
            os.kill(m.pids()["a-2"], signal.SIGSTOP)
            calls, served, moved = app.communicate("\n", timeout=50)[0].split()
        finally:
            app.kill()
            app.wait()
        if m.ask("a-1", "SET", "other", "1") != "OK":
            raise SetupError("the other nodes do not serve")
        return served == "0", f"{served} of {calls} calls were served in 30 s, beside two sound nodes; the client moved: {moved}"


run(main)
