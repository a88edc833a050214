#!/usr/bin/env python3
"""A cut-off site that was forgotten so that the level could rise refuses every file, though all nodes are upgraded.

Usage: FILE ATOLL_BINARY [--control]

Promises: O44, O57 (a forgotten old node merges once it is upgraded). The error says to upgrade the very nodes that made the file.
Trigger: "atoll forget" of the old site. In the control it is left out.
Cause: a mesh drops its claims when its level rises, so its file has none. carryIn.admit then counts the file's own nodes as older.
"""


from lib.byhand import World, judge, settle, split
from lib.releases import release, upgrade
from lib.case import need, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d = world.mesh("abcd", "--beacons=false", binary=release())
    split([a, b], [c, d])
    settle([a, b])
    settle([c, d])
    upgrade(world, [a, b])
    if not control:
        sleep(3)
        a.cli("forget", "c", "d").check_returncode()
        need(20, "the level did not rise", lambda: a.status()["level"]["mesh"] >= 3)
    upgrade(world, [c, d])
    for giver, taker in (c, a), (a, c):
        giver.cli("carry", "out", "--force", "file.atoll").check_returncode()
        merged = taker.cli("carry", "in", "file.atoll")
    return merged.returncode != 0, f"expected the file to merge; got {merged.stderr.strip()}"


judge(test)
