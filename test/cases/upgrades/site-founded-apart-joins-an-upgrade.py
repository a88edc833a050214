#!/usr/bin/env python3
"""A site that was founded apart with this release joins the upgraded half of a mesh at once, by a file and by a link.

Usage: FILE ATOLL_BINARY [--control]

Promises: B1 (one host in each island). The half that still runs 0.5.0 is one island too.
Trigger: two of four nodes still run 0.5.0. In the control all four are upgraded.
"""

import os

from lib.byhand import Node, World, judge, settle, split
from lib.releases import release, upgrade
from lib.case import SetupError, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    home = world.mesh("abcd", "--beacons=false", "--site", "hq", binary=release())
    upgraded = home if control else home[2:]
    upgrade(world, upgraded)
    secret = ["--secret-file", os.path.join(home[0].dir, "secret")]
    far = [Node(world, name, ["--beacons=false", "--site", "clinic", *secret]) for name in "ef"]
    split(home, far)
    world.run("init", "--dir", far[0].dir, "--id", "e", *secret)
    far[0].start("--seed", f"127.0.0.1:{home[2].mesh}")
    far[1].start("--seed", f"127.0.0.1:{far[0].mesh}")
    settle(far)
    if (made := far[0].cli("carry", "out", "clinic.atoll")).returncode:
        raise SetupError(made.stderr)
    merged = home[2].cli("carry", "in", "clinic.atoll")
    split()
    sleep(10)
    grants = [[node.ask("SET", f"lock:{i}", node.name, "NX") for node in pair] for i, pair in enumerate([(home[2], far[0]), home[:2]])]
    return merged.returncode != 0 or grants != [["OK", None]] * 2, f"carry in exited with {merged.returncode}; each island's two tries of a lock got {grants}"


judge(test)
