#!/usr/bin/env python3
"""An upgraded node takes more users than 0.4.0 can edit, so the old nodes refuse to revoke a right or to change a password.

Usage: OLD_ATOLL=ATOLL_0.4.0 FILE ATOLL_BINARY [--control]

Promises: O55, O56 (mixed releases work together, and new features wait for the level).
Trigger: 300 simple users are made on an upgraded node. The control makes 100.
Cause: hasRoomFor (internal/data/users/room.go) uses the new measure below level 2 too.
"""

import os

from lib.users import must
from lib.byhand import World, judge, settle


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc", binary=os.environ["OLD_ATOLL"], start=False)
    nodes[0].binary = world.binary
    for node in nodes:
        node.start()
    settle(nodes)
    for i in range(100 if control else 300):
        nodes[0].once("ACL", "SETUSER", f"display{i}", "reset", "on", f">password{i}", "~beds:*", "&*", "+@read", "+@pubsub", "+@connection")
    must(nodes[2].once("ACL", "DRYRUN", "display0", "PUBLISH", "c", "m"))
    reply = nodes[2].once("ACL", "SETUSER", "display0", "-publish")
    return reply != "OK", f"expected the old node to revoke a right; got {reply!r}"


judge(test)
