#!/usr/bin/env python3
"""A keeper with an old disk starts alone, then meets a node of its site that knows better, and still shows an older value than it did.

In the control that node is in reach from the start.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import shutil
from pathlib import Path

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Sites, site


def test():
    with Sites([site("a", 64, 32, 16, 4, 4)]) as mesh:
        data, client = Path(mesh.nodes["a-2"]["dir"]), mesh.client("a-2")
        client.insist("SET", "beds", "12")
        sleep(2)
        shutil.copytree(data, mesh.dir / "copy")
        client.insist("SET", "beds", "9")
        shown = client.insist("GET", "beds")
        sleep(3)
        mesh.fault("kill", node="a-2")
        shutil.rmtree(data)
        shutil.copytree(mesh.dir / "copy", data)
        sleep(3)
        mesh.split("a-2", *["a-4"] * CONTROL)
        mesh.fault("start", node="a-2")
        sleep(4)
        mesh.split("a-2", "a-4")
        client, answers, end = mesh.client("a-2"), set(), now() + 7
        while now() < end:
            answers.add(client("GET", "beds"))
            sleep(0.1)
        return "12" in answers, f"a-2 saved and showed {shown}, and after its restart gave {sorted(answers)}"


if __name__ == "__main__":
    conclude(test)
