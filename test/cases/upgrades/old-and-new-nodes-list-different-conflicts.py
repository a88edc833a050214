#!/usr/bin/env python3
"""In an upgrade, a node of 0.4.0 lists a member's conflict that an upgraded node of its island does not list.

Usage: FILE ATOLL_BINARY [--control]

Promises: A34, B15, O55 (an island's nodes give the same histories).
Trigger: one side changes a member, and the key expires there. The other removes the member, and deletes the key.
The first side is upgraded in that split, and the second after it. In the control all nodes run 0.4.0.
Cause: Head.Lost compared deleted and expired writes apart, at any feature level. Release 0.4.0 takes them for rivals.
"""


from lib.byhand import World, judge, settle, split
from lib.releases import release, upgrade
from lib.case import sleep, within


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b, c, d = world.mesh("abcd", "--beacons=false", binary=release("0.4.0"))
    boards = [f"board:{i}" for i in range(10)]  # a host's tidying settles a few in time
    for board in boards:
        a.ask("ZADD", board, 1, "ann")
    settle(nodes)
    split([a, b], [c, d])
    settle([a, b])
    settle([c, d])
    if not control:
        upgrade(world, [c, d])
    for board in boards:
        c.ask("ZINCRBY", board, 1, "ann")
        c.ask("PEXPIRE", board, 300)
    for board in boards:
        a.ask("ZADD", board, 1, "bob")
        a.ask("ZREM", board, "ann")
        a.ask("DEL", board)
    sleep(1)
    split()
    if not control:
        upgrade(world, [a, b], joins=[c, d])
    settle(nodes)
    sleep(3)

    def losers() -> list[int]:
        return [sum(len(node.ask("ATOLL.CONFLICTS", board)) for board in boards) for node in nodes]

    agree = within(30, lambda: len(set(losers())) == 1, every=1)
    return not agree, f"expected as many conflicts on each node; got {losers()}"


judge(test)
