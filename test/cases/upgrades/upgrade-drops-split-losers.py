#!/usr/bin/env python3
"""A split that is merged after an upgrade keeps its losers for the whole --history-age.

Usage: FILE ATOLL [--control]. The mesh begins on release 0.2.0. The split outlasts the old --history-age. The control's does not.
"""

import time

from lib.byhand import World, judge, settle, split
from lib.releases import release
from lib.case import SetupError
from lib.twosites import losers, part

SITES = {"a": ["--site", "hq"], "b": ["--site", "hq"], "c": ["--site", "pier"], "d": ["--site", "pier"]}



def main(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcd", "--history-age", "1h" if control else "8s", binary=release("0.2.0"), each=SITES)
    hq, pier = nodes[:2], nodes[2:]
    part(hq, pier)
    hq[0].ask("SET", "beds", "first")
    time.sleep(0.1)
    pier[0].ask("SET", "beds", "second")
    time.sleep(14)
    if (live := hq[0].ask("GET", "beds")) != "first":
        raise SetupError(f"hq has {live}")
    for node in nodes:
        node.stop()
    split()
    for node in nodes:
        node.binary = world.binary
        node.start("--history-age", "720h")
    settle(nodes)
    time.sleep(3)
    value, lists = hq[0].ask("GET", "beds"), [losers(node, "beds") for node in nodes]
    return lists != [["first"]] * 4, f"hq had beds = first at the upgrade; now beds = {value}, and the nodes list the losers {lists}"


if __name__ == "__main__":
    judge(main)
