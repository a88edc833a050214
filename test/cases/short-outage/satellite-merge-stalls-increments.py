#!/usr/bin/env python3
"""A merge across a satellite must not hold the increments of the host's own site for over 5 s.

Two sites count 4,500 times a second in all, split for 24 s, and meet over 10 Mbit/s with a round trip of 700 ms and 5% loss.
The load takes about two thirds of that link. `atoll drill` runs it, and retries what is refused.

Usage: FILE ATOLL [--control]. In the control the writes are plain SETs.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from lib.case import CONTROL, SetupError, conclude
from lib.up import radio, site


def test() -> tuple[bool, str]:
    stock = dict(prefix="stock", keys=100000, op="set" if CONTROL else "incr", value_bytes=[8, 8], write_share=1, read_share=1)
    plan = dict(
        name="satellite",
        seed=5,
        duration="45s",
        sites=[site("a", 128, 64), site("b", 32, 32)],
        links=[radio("ab", rtt=700, mbit=10, loss=0.05, burst=2)],
        load=dict(writes_per_s=4500, reads_per_s=50, classes=[stock]),
        events=[dict(at="1s", do="split", sides=[["a"], ["b"]]), dict(at="25s", do="heal")],
    )
    with tempfile.TemporaryDirectory(prefix="atoll-") as top:
        Path(top, "plan.yaml").write_text(json.dumps(plan))
        command = [sys.argv[1], "drill", f"{top}/plan.yaml", "--dir", f"{top}/mesh"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=115, check=False)
    lines = re.findall(r"^(?:a +\d|Writes |Peak traffic|Machine|short-outage).*", done.stdout, re.MULTILINE)
    if len(lines) != 5:
        raise SetupError(done.stderr[-300:])
    longest = int(lines[0].split()[7])
    return longest > 5000, f"a write at the host's site waited {longest} ms\n" + "\n".join(lines[1:])


conclude(test)
