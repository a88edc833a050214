#!/usr/bin/env python3
"""After an upgrade, and with no --history-age, the loser of a new split is listed.

Usage: FILE ATOLL [--control]. The mesh begins on release 0.2.0. Under it a cut-off site restarts with wall clocks that are a year ahead.
They are put right before the upgrade. The control leaves them right throughout.
"""

import os
import time

from lib.byhand import World, judge, settle, split
from lib.releases import release
from lib.twosites import losers, part

SITES = {"a": ["--site", "hq"], "b": ["--site", "hq"], "c": ["--site", "pier"], "d": ["--site", "pier"]}



def main(world: World, control: bool) -> tuple[bool, str]:
    offset = os.path.join(world.dir, "offset")

    def set_pier_clocks(text: str) -> None:
        with open(offset, "w") as file:
            file.write(text)

    set_pier_clocks("0s")
    each = {name: flags + ["--clock-offset-file", offset] * (name in "cd") for name, flags in SITES.items()}
    nodes = world.mesh("abcd", "--history-age", "10s", binary=release("0.2.0"), each=each)
    hq, pier = nodes[:2], nodes[2:]

    def make_conflict(key: str) -> None:
        part(hq, pier)
        hq[0].ask("SET", key, "first")
        time.sleep(0.1)
        pier[0].ask("SET", key, "second")
        split()
        settle(nodes)
        time.sleep(2)

    make_conflict("before")
    part(hq, pier)
    for node in pier:
        node.stop()
    set_pier_clocks("0s" if control else "8760h")
    for node in pier:
        node.start()
    settle(pier)
    pier[0].ask("SET", "other", "1")
    time.sleep(5)
    set_pier_clocks("0s")
    for node in nodes:
        node.stop()
    for node in nodes:
        node.binary = world.binary
        node.start("--history-age", "0")
    settle(hq)
    settle(pier)
    split()
    settle(nodes)
    said = hq[0].cli("status").stdout.splitlines()[0]
    make_conflict("beds")
    time.sleep(3)
    value, lists = hq[0].ask("GET", "beds"), [losers(node, "beds") for node in nodes]
    return lists != [["first"]] * 4, f"the status said {said!r}; after a new split, beds = {value}, and the nodes list the losers {lists}"


if __name__ == "__main__":
    judge(main)
