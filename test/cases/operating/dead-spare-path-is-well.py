#!/usr/bin/env python3
"""The status must not say that all is well while one of the two paths between two sites is dead.

Usage: FILE ATOLL [--control]. In the control both paths die, which the status does report.
"""

import subprocess
import time

from lib.case import CONTROL, conclude, until
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    links = [radio("ab-main", ends=["a-0", "b-0"]), radio("ab-spare", rtt=200, ends=["a-1", "b-1"])]
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], links) as mesh:

        def content() -> list[str]:
            """The nodes whose status says that all is well."""
            command = [mesh.binary, "status", "--resp"]
            said = {name: subprocess.run([*command, node["resp"]], capture_output=True, text=True, timeout=20) for name, node in mesh.nodes.items()}
            return [name for name, done in said.items() if "All is well" in done.stdout]

        until("sound mesh", lambda: len(content()) == len(mesh.nodes))
        time.sleep(5)  # so that both paths have been up
        for link in links if CONTROL else links[1:]:
            mesh.fault("link", name=link["name"], up=False)
        time.sleep(20)
        nodes = content()
        return len(nodes) == len(mesh.nodes), f"20 s after the fault, all is well according to {nodes}"


conclude(test)
