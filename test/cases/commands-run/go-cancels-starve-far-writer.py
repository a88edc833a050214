#!/usr/bin/env python3
"""One app's cancelled calls must not keep another app from writing that key.

A Go app beside the host sets a key about 70 times a second, and every tenth call's context ends before its answer.
A plain client, a round trip of 400 ms away, tries to set the same key for 15 s. There is no fault.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control no call is cancelled)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import subprocess
import time
from collections import Counter
from pathlib import Path

from lib.case import CONTROL, conclude
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", 400)]) as mesh:
        source, program = Path(__file__).resolve().with_suffix("") / "main.go", mesh.dir / "app"
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        far = mesh.client("b-0")
        far.insist("SET", "team:7", "pier")
        app = subprocess.Popen([program, "waits" if CONTROL else "cancels", mesh.nodes["a-0"]["resp"]])
        try:
            time.sleep(2)
            answers: Counter[str] = Counter()
            end = time.monotonic() + 15
            while time.monotonic() < end:
                answers[far("SET", "team:7", "pier")] += 1
        finally:
            app.kill()
            app.wait()
        return answers["OK"] < 3, f"in 15 s the far client got {dict(answers)}"


conclude(test)
