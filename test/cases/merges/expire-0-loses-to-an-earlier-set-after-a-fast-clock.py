"""On a key that a fast clock once stamped, a delete by EXPIRE 0 loses to an earlier SET, and is not listed.

Promise: the later write by the mesh clock wins, and the loser is listed (A37, B15). journal/bugs/fast-clock-decided-later-splits.md
says that "the loser is always in the history".

Steps: as in merges/fast-clock-decides-later-splits, but the later write is EXPIRE key 0, which deletes the key.

Seen: all ten keys are back with the value that was set 5 s before, and have no conflict. bin/atoll-0.6.0 has the bug for
half of them, as the logs' names decide there. With --control site b reboots with right clocks, and all stay deleted.

Cause: turns.admit puts only record.Set and record.Del on the slow line. An Expire keeps the old stamp, which the line is now always above.
"""

import os
import subprocess
import sys
import uuid

from lib.case import SetupError, run, sleep
from lib.up import Sites, radio, site

APART = "--apart"


def test(binary, control):
    if APART not in sys.argv:  # A node tells a reboot by the kernel's boot ID, so the case has a mount namespace of its own.
        os.execvp("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv, APART])
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab")]) as mesh:

        def split():
            mesh.split("b")
            mesh.agree("a-0", "a-1")
            mesh.agree("b-0", "b-1")

        def heal(seconds):
            mesh.fault("heal")
            mesh.agree()
            sleep(seconds)

        def write(node, numbers, value):
            app = mesh.client(node)
            for n in numbers:
                app.insist("SET", f"beds:{n}", value)

        mesh.client("a-0").insist("SET", "founded", 1)
        sleep(2)
        split()
        mesh.fault("kill", node="b")
        (mesh.dir / "boot").write_text(f"{uuid.uuid4()}\n")
        if subprocess.run(["mount", "--bind", mesh.dir / "boot", "/proc/sys/kernel/random/boot_id"], check=False).returncode:
            raise SetupError("the boot ID cannot be changed")
        mesh.fault("clock", node="b", offset="0s" if control else "24h")
        mesh.fault("start", node="b")
        write("b-0", range(10), "first")
        mesh.fault("clock", node="b", offset="0s")
        heal(10)
        if abs(mesh.ask("a-0", "ATOLL.CLOCK") - mesh.ask("b-0", "ATOLL.CLOCK")) > 1000:
            raise SetupError("the sites have different clocks")
        split()
        write("a-0", range(5), "earlier")
        write("b-0", range(5, 10), "earlier")
        sleep(5)
        for n in range(10):
            if mesh.client("b-0" if n < 5 else "a-0").insist("EXPIRE", f"beds:{n}", 0) != 1:
                raise SetupError("no key to delete")
        heal(6)
        app = mesh.client("a-1")
        back = [n for n in range(10) if app.insist("EXISTS", f"beds:{n}")]
        listed = sum(len(app.insist("ATOLL.CONFLICTS", f"beds:{n}")) for n in back)
        return bool(back), f"{len(back)} of 10 deleted keys are back with the earlier value, and have {listed} conflicts"


run(test)
