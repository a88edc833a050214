#!/usr/bin/env python3
"""After a file brings fields of hashes that have expired, the fields are conflicts, but other keepers do not list the keys.

Usage: FILE ATOLL_BINARY [--control]

Promises: A34, A47 (ATOLL.CONFLICTED lists the keys with conflicts, on every node).
Trigger: the merge is by a file. In the control it is by a link.
Cause: the head marked its rows as lapsed, and they were conflicts though none was forked or archived. A store searched
only keys that it had seen forked or with a history (states.suspects), so one that got the ended head in one piece passed it over.
"""

from lib.byhand import Node, World, judge, settle, split
from lib.case import sleep, within
from lib.resp import Conn

WARDS = [f"ward:{i}" for i in range(1000)]


def for_each(node: Node, command: str, *words: str | int) -> list[object]:
    node.ask("DEL", "ready")
    return Conn(node.resp).pipeline([(command, ward, *words) for ward in WARDS])


def counts(node: Node) -> tuple[int, int]:
    """Gives how many keys have conflicts, and how many are listed."""
    listed, cursor = 0, None
    while cursor != "0":
        cursor, keys = node.ask("ATOLL.CONFLICTED", cursor or 0, "COUNT", 1000)
        listed += len(keys)
    return sum(isinstance(losers, list) and losers != [] for losers in for_each(node, "ATOLL.CONFLICTS")), listed


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b, c, d = world.mesh("abcd", "--beacons=false")
    for_each(a, "HSET", "beds", 1)
    settle(nodes)
    split([a, b], [c, d])
    settle([a, b])
    settle([c, d])
    for_each(c, "HSET", "cots", 2)
    c.cli("carry", "out", "clinic.atoll").check_returncode()
    for_each(a, "PEXPIRE", 100)
    sleep(0.5)
    if control:
        split()
        settle(nodes)
    else:
        a.cli("carry", "in", "clinic.atoll").check_returncode()
    sleep(3)
    agree = within(30, lambda: len({*counts(a), *counts(b)}) == 1, every=1)
    return not agree, f"expected each node to list its keys with conflicts; got (with conflicts, listed) {counts(a)} and {counts(b)}"


judge(test)
