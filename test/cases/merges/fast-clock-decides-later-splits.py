"""After a site has once booted with fast clocks, the earlier write wins in later splits, in which every clock is right.

Promise: of two islands' SETs the later by the mesh clock wins (docs/merging.md), and a wrong estimate has its effects only until
the island meets one that kept running (docs/clocks.md); A37, A45. The shapes in W5 and W28 are all about the first merge.

Steps, on two sites of two keepers:
1. Site b is cut off, reboots with its wall clocks a day ahead, and sets ten keys and ten fields. Nobody else writes them.
2. The clocks are put right, and the sites merge. Both now have the right mesh clock. Wait 10 s.
3. Split again. One site sets each key twice. 5 s later the other sets it once. Heal, and read.

Seen: site a wins every key and field, also the half in which it wrote 5 s earlier. By the code that lasts until real time has passed
the old error, up to 7 days, however often the keys are written meanwhile. With --control site b reboots with right clocks.

Cause, from the code: a write is stamped above the one that it replaces, so these keys stay a day ahead, and their stamps no longer
follow time. Misdating.Reorder mends only keys that are forked in the first merge, and leaves any with a stamp past the clock.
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
                app.insist("HSET", "wards", n, value)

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
        for value in ("draft", "earlier"):
            write("a-0", range(5), value)
            write("b-0", range(5, 10), value)
        sleep(5)
        write("b-0", range(5), "later")
        write("a-0", range(5, 10), "later")
        heal(6)
        app = mesh.client("a-1")
        values = [app.insist("GET", f"beds:{n}") for n in range(10)] + app.insist("HVALS", "wards")
        wrong, initials = len(values) - values.count("later"), "".join(value[0] for value in values)
        return wrong > 0, f"the write that was 5 s earlier has won {wrong} of {len(values)} keys and fields: {initials}"


run(test)
