#!/usr/bin/env python3
"""A plain restore makes a live group skip entries, if the group was rewound or made anew before the upgrade.

Usage: FILE ATOLL_BINARY [--control]

Promises: O32, A81 (a plain restore changes no present value; a group delivers each entry at least once).
Trigger: the groups go back to 0 under release 0.4.0. In the control they do so after the upgrade.
Cause, by reading: only a CREATE or SETID at level 2 gives a group a round. So the backup's "read" rows count for an older group.
"""


from lib.byhand import Node, World, judge
from lib.releases import release, upgrade


def go_back(node: Node) -> None:
    node.ask("XGROUP", "SETID", "jobs", "rewound", 0)
    node.ask("XGROUP", "DESTROY", "jobs", "remade")
    node.ask("XGROUP", "CREATE", "jobs", "remade", 0)


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc", "--beacons=false", binary=release("0.4.0"))
    first, groups = nodes[0], ("rewound", "remade")
    first.ask("XADD", "jobs", "*", "n", 1)
    for group in groups:
        first.ask("XGROUP", "CREATE", "jobs", group, "$")
    first.cli("backup", "backup.atoll").check_returncode()
    if not control:
        go_back(first)
    upgrade(world, nodes)
    if control:
        go_back(first)
    first.cli("restore", "backup.atoll").check_returncode()
    skipping = [group for group in groups if not first.ask("XREADGROUP", "GROUP", group, "c", "STREAMS", "jobs", ">")]
    return bool(skipping), f"expected each group to deliver the entry; these skip it: {skipping}"


judge(test)
