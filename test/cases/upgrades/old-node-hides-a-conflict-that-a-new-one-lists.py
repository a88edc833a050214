#!/usr/bin/env python3
"""In an upgrade, a node of 0.4.0 lacks a field's conflict that an upgraded node of its island lists.

Usage: FILE ATOLL_BINARY [--control]

Promises: A34, O55 (an island's nodes give the same histories).
Trigger: one side restores a field's loser, while the other deletes the hash and counts that field anew. The upgrade comes after that, or first in the control.
Cause, by reading: State.losers lists an archived loser that outranks the winner (hiddenSince), at any feature level. Release 0.4.0 hides it.
"""


from lib.byhand import World, judge, settle, split
from lib.releases import release, upgrade
from lib.case import sleep, within
from lib.resp import as_map


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b, c, d = world.mesh("abcd", "--beacons=false", binary=release("0.4.0"))
    if control:
        upgrade(world, nodes)

    def apart(far: list[str], near: list[str]) -> None:
        split([a, b], [c, d])
        for site, commands in ([c, d], far), ([a, b], near):
            settle(site)
            for command in commands:
                site[0].ask(*command.split())
        split()
        settle(nodes)
        sleep(3)

    a.ask("HSET", "ward", "cots", 1)
    settle(nodes)
    apart(["HSET ward beds 10", "HINCRBY ward beds 1"], ["DEL ward"])
    version = as_map(c.ask("ATOLL.CONFLICTS", "ward")[0])["version"]
    c.ask("HINCRBY", "ward", "cots", 1)
    settle(nodes)
    apart(["HINCRBY ward beds 20", f"ATOLL.RESTORE ward {version}"], ["DEL ward", "HINCRBY ward beds 30"])
    upgrade(world, nodes)

    def losers() -> list[list[str]]:
        return [[as_map(entry)["value"] for entry in node.ask("ATOLL.CONFLICTS", "ward")] for node in nodes]

    agree = within(30, lambda: len({str(listed) for listed in losers()}) == 1, every=1)
    return not agree, f"expected four equal histories; got {losers()}"


judge(test)
