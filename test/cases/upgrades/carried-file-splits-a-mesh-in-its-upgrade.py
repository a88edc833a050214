#!/usr/bin/env python3
"""A file from a site that was founded apart raises the level of a half-upgraded mesh, which then keeps two hosts on a sound network.

Usage: OLD_ATOLL=ATOLL_0.4.0 FILE ATOLL_BINARY [--control]

Promises: B1, O55, O56, O58 (one host; mixed releases work together; the level waits for every known node; one can go back).
Trigger: two of four nodes still run 0.4.0 when an upgraded one merges the file. In the control all four are upgraded.
Cause: carryIn.admit gives the file's level to Tracker.Message, which takes it though it knows of older nodes. Their links are then refused.
"""

import os

from lib.byhand import Node, World, judge, settle, split
from lib.case import SetupError, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    home = world.mesh("abcd", "--beacons=false", "--site", "hq", binary=os.environ["OLD_ATOLL"])
    for node in home if control else home[2:]:
        node.stop()
        node.binary = world.binary
        node.start()
        settle(home)
    secret = ["--secret-file", os.path.join(home[0].dir, "secret")]
    far = [Node(world, name, ["--beacons=false", "--site", "clinic", *secret]) for name in "ef"]
    split(home, far)
    world.run("init", "--dir", far[0].dir, "--id", "e", *secret)
    far[0].start()
    far[1].start("--seed", f"127.0.0.1:{far[0].mesh}")
    settle(far)
    if (made := far[0].cli("carry", "out", "clinic.atoll")).returncode:
        raise SetupError(made.stderr)
    merged = home[2].cli("carry", "in", "clinic.atoll")
    sleep(10)
    replies = [node.ask("SET", "lock", node.name, "NX") for node in (home[0], home[2])]
    return replies != ["OK", None], f"expected one grant of a lock, 10 s after carry in exited with {merged.returncode}; got {replies}"


judge(test)
