#!/usr/bin/env python3
"""A keeper that restarts with less memory than its folder needs must not crash at each start.

The folder holds 320 MB, and the keeper may then have 300 MB. Needs prlimit.
Usage: FILE ATOLL [--control]. In the control it may have 3,000 MB.
"""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

from lib.case import run
from lib.stress import Mesh


def test(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary) as mesh:
        host, _, keeper = mesh.start()
        app = host.client()
        for i in range(5000):
            app.save("SET", f"photo:{i}", os.urandom(64000))
        keeper.client().save("GET", "photo:4999")
        crashes = 0
        for _ in range(3):
            keeper.kill()
            Path(keeper.log).write_text("")
            keeper.start(["prlimit", f"--data={3000 if control else 300}000000"])
            with suppress(subprocess.TimeoutExpired):
                keeper.process.wait(6)
            crashes += "fatal error" in Path(keeper.log).read_text(errors="replace")
        lines = [line for line in Path(keeper.log).read_text(errors="replace").splitlines() if "fatal error" in line]
        return crashes > 0, f"the keeper crashed in {crashes} of 3 starts {lines[:1]}"


run(test)
