#!/usr/bin/env python3
"""A gateway that gets a new address must not leave a warning that a radio or tunnel is dead.

Usage: FILE ATOLL [--control]. In the control no address changes.
"""

import json
import subprocess

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 9, 8)], [radio("ab")]) as mesh:
        sleep(5)
        if not CONTROL:
            mesh.fault("readdress", node="b-1")
        sleep(60)
        said = subprocess.run([mesh.binary, "status", "--json", "--resp", mesh.nodes["a-0"]["resp"]], capture_output=True, text=True, timeout=20)
        warnings = {w["code"]: w["message"] for w in json.loads(said.stdout)["warnings"]}
        return "dead_path" in warnings, f"60 s later, with the only radio working, the warnings are {warnings}"


conclude(test)
