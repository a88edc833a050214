"""A key that a fast clock once stamped is pushed up to 35 minutes further ahead by its next SET, which then beats any later one.

Promise: of two islands' SETs the later by the mesh clock wins (docs/merging.md; A37). For such a key, edge-cases.md says
that the later wins if they are over a second apart.

Steps, on two sites of two keepers (about 3.5 minutes):
1. Site b is cut off, reboots with its wall clocks 150 s ahead, and sets ten keys and ten fields. The clocks are put right. Merge.
2. Split again. One site sets each key at once, while its stamp is over 2 minutes ahead.
3. When real time has passed the old stamps, the other site sets each key. Heal, and read.

Seen: the write that was over 2 minutes earlier wins 20 of 20. New: with bin/atoll-0.6.0 the later one wins 20 of 20.
With --control site b reboots with right clocks.

Cause: record.StampOver stamps the first write on the slow line, near the end of the old stamp's band. The other island
still has the old stamp. Once that is under farAhead ahead, or past, it uses the plain time, which is below the line until
the band ends. So for up to 35 minutes, in which 0.6.0 was right again, the earlier write always wins. The journal's "Left" lacks this.
"""

import os
import subprocess
import sys
import uuid

from lib.case import SetupError, now, run, sleep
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
        mesh.fault("clock", node="b", offset="0s" if control else "150s")
        mesh.fault("start", node="b")
        write("b-0", range(10), "first")
        stamped = now()
        mesh.fault("clock", node="b", offset="0s")
        heal(4)
        if abs(mesh.ask("a-0", "ATOLL.CLOCK") - mesh.ask("b-0", "ATOLL.CLOCK")) > 1000:
            raise SetupError("the sites have different clocks")
        split()
        write("a-0", range(5), "earlier")
        write("b-0", range(5, 10), "earlier")
        if now() - stamped > 25:
            raise SetupError("the first stamps are no longer 2 minutes ahead")
        sleep(stamped + 160 - now())  # The fast stamps are now in the past.
        write("b-0", range(5), "later")
        write("a-0", range(5, 10), "later")
        heal(6)
        app = mesh.client("a-1")
        values = [app.insist("GET", f"beds:{n}") for n in range(10)] + app.insist("HVALS", "wards")
        wrong, initials = len(values) - values.count("later"), "".join(value[0] for value in values)
        return wrong > 0, f"the write that was over 2 minutes earlier has won {wrong} of {len(values)} keys and fields: {initials}"


run(test)
