#!/usr/bin/env python3
"""A loser that --history-age has removed stays removed after an upgrade.

Usage: FILE ATOLL [--control]. The mesh begins on release 0.2.0. The control restarts the old program.
"""

import time

from lib.byhand import World, judge, settle, split
from lib.releases import release
from lib.case import SetupError
from lib.twosites import losers, part

SITES = {"a": ["--site", "hq"], "b": ["--site", "hq"], "c": ["--site", "pier"], "d": ["--site", "pier"]}



def main(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcd", "--history-age", "12s", binary=release("0.2.0"), each=SITES)
    hq, pier = nodes[:2], nodes[2:]
    part(hq, pier)
    hq[0].ask("SET", "beds", "first")
    time.sleep(9)
    pier[0].ask("SET", "beds", "second")
    split()
    settle(nodes)
    end = time.time() + 30
    while hq[0].ask("GET", "beds") != "second" or any(losers(node, "beds") for node in nodes):
        if time.time() > end:
            raise SetupError("the old release did not remove the loser")
        time.sleep(0.2)
    for node in nodes:
        node.stop()
    for node in nodes:
        node.binary = release("0.2.0") if control else world.binary
        node.start()
    settle(nodes)
    lists = [losers(node, "beds") for node in nodes]
    return any(lists), f"no node listed a loser before the restart; now they list {lists}"


if __name__ == "__main__":
    judge(main)
