#!/usr/bin/env python3
"""A cut-off site reboots with all its wall clocks an hour ahead. Its write must not beat a later one of another island.

A node tells a reboot by the kernel's boot ID, so the case gives its nodes another, in a mount namespace of its own.
In the control the site reboots with right clocks.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import subprocess
import sys
import uuid

from lib.case import CONTROL, SetupError, conclude, sleep
from lib.up import Sites, radio, site

APART = "--apart"


def test():
    if APART not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv, APART])
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab")]) as mesh:
        a = mesh.client("a-1")
        a.insist("SET", "beds", "first")
        sleep(2)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        mesh.fault("kill", node="b")
        (mesh.dir / "boot").write_text(f"{uuid.uuid4()}\n")
        if subprocess.run(["mount", "--bind", mesh.dir / "boot", "/proc/sys/kernel/random/boot_id"], check=False).returncode:
            raise SetupError("the boot ID cannot be changed")
        mesh.fault("clock", node="b", offset="0s" if CONTROL else "1h")
        mesh.fault("start", node="b")
        mesh.client("b-0").insist("SET", "beds", "earlier")
        sleep(5)
        a.insist("SET", "beds", "later")
        mesh.fault("heal")
        mesh.agree()
        sleep(5)
        last = a.insist("GET", "beds")
        return last != "later", f"the session that saved 'later' reads {last}"


if __name__ == "__main__":
    conclude(test)
