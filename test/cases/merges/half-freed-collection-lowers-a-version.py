#!/usr/bin/env python3
"""No merge may lower a key's version, when no node was written off.

Promises: A24, A15, B10.
Trigger: one split, which begins while the host is freeing deleted hashes. The other side, which keeps their markers, then
uses those names for counters. At the heal, their versions fall on the host's side. In the control the split comes before the freeing.
Cause: Floor.baseFor (internal/data/record/blank.go) gives an increment of a collection's marker that marker's own base, however
old it is, and no blank base. That ranks below the version of a freed key.
Suggested fix: give it a blank base once the marker is older than the floor's missingSince, as for a string that has ended.
Showed: 3 of 3 runs.
"""

from lib.stores import bulk, island, same_data, split_while_freeing, versions
from lib.byhand import judge, split
from lib.case import sleep


def test(world, control):
    a, _, c, _ = nodes = world.mesh("abcd")

    def make_markers():
        keys = [f"tent:{i}" for i in range(20)]
        bulk(a, [("HSET", k, "beds", 4) for k in keys])
        bulk(a, [("DEL", k) for k in keys])
        return keys

    keys = split_while_freeing(nodes, make_markers, control)
    bulk(c, [("INCR", k) for k in keys])
    before = versions(a, keys)
    split()
    island(*nodes)
    sleep(3)
    same_data(*nodes)
    fallen = [(old, new) for old, new in zip(before, versions(a, keys)) if new < old]
    return bool(fallen), f"expected no version to fall on one node; {len(fallen)} of {len(keys)} fell {fallen[:1]}"


if __name__ == "__main__":
    judge(test)
