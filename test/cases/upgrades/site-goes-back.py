#!/usr/bin/env python3
"""The last release refuses an upgraded folder and changes nothing, and the way back of docs/upgrading.md loses no write.

Usage: FILE ATOLL_BINARY [--control]

The upgraded nodes are killed, so their folders have files of both formats. The control stops them in order.
"""

import signal
from pathlib import Path

from lib.byhand import Node, World, judge, settle
from lib.case import sleep
from lib.releases import install, release, upgrade


def files(node: Node) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in Path(node.dir).iterdir() if path.is_file()}


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcd", "--beacons=false", binary=release())
    old, site = nodes[:2], nodes[2:]
    old[0].ask("SET", "before", 1)
    settle(nodes)
    upgrade(world, site)
    site[0].ask("SET", "before", 3)
    site[0].ask("HSET", "ward", "beds", 12)
    site[0].ask("SET", "lock", "ann", "EX", 900)
    old[0].ask("SET", "meanwhile", 2)
    site[0].cli("backup", "site.atoll").check_returncode()
    for node in site:
        node.stop(signal.SIGTERM if control else signal.SIGKILL)

    before = [files(node) for node in site]
    install(release(), site)
    codes = [node.process.wait(30) for node in site]
    said = Path(site[0].dir + ".log").read_text().splitlines()[-1]
    if 0 in codes or "open the data folder" not in said or before != [files(node) for node in site]:
        return True, f"expected a refusal that changes nothing; the exits were {codes}, and one said {said!r}"

    for node in site:
        node.wipe()
        node.start()
    settle(nodes)
    site[0].cli("forget", "--lost", *(node.name for node in site)).check_returncode()
    restored = site[0].cli("restore", "site.atoll", "--overwrite")
    sleep(2.2)
    got = [[node.ask("MGET", "before", "meanwhile", "lock"), node.ask("HGET", "ward", "beds"), node.ask("TTL", "lock") > 0] for node in nodes]
    return got != [[["3", "2", "ann"], "12", True]] * 4, f"the restore said {restored.stderr.strip()!r}, and the nodes have {got}"


judge(test)
