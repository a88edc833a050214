#!/usr/bin/env python3
"""The steps of "Every copy is lost" work on a keeper that runs with --copy-of.

Usage: FILE ATOLL [--control]. The control recovers the keeper that has its first ID.
"""

import os
import time

from lib.byhand import World, judge, settle
from lib.case import SetupError


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b = world.mesh("ab")
    a.ask("SET", "beds", "12")
    b.stop()
    b.name = "delta"
    b.start("--copy-of", "b")
    settle([a, b])
    for node in (a, b):
        node.stop()
    for node in (a, b):
        for name in "meta", "meta.spare":  # damage of unknown extent
            os.remove(os.path.join(node.dir, name))
        node.start()
    time.sleep(4)
    if "STALE" not in (answer := str(a.once("GET", "beds"))):
        raise SetupError(f"the mesh needs no recovery: {answer}")
    node = a if control else b
    node.stop()
    done = world.run("recover", "--dir", node.dir)
    if done.returncode:
        return True, f"recover on {node.name} exits with {done.returncode}: {done.stderr.strip().splitlines()[-1]}"
    node.start()
    value = node.ask("GET", "beds")
    return value != "12", f"after recover on {node.name}, beds = {value}"


if __name__ == "__main__":
    judge(main)
