#!/usr/bin/env python3
"""An upgraded node takes more users than 0.4.0 can edit, so the old nodes refuse to revoke a right or to change a password.

Usage: FILE ATOLL_BINARY [--control]

Promises: O55 (both sides of an upgrade keep working, and then merge).
Trigger: 300 simple users are made on an upgraded node. The control makes 100.
Cause: hasRoomFor (internal/data/users/room.go) uses the new measure below level 2 too.
"""


from lib.users import must
from lib.byhand import World, judge, settle
from lib.releases import release, upgrade


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcd", binary=release("0.4.0"))
    nodes[0].ask("ACL", "SETUSER", "display0", "reset", "on", ">password0", "~beds:*", "&*", "+@read", "+@pubsub", "+@connection")
    upgrade(world, nodes[:2])
    settle(nodes[2:])
    for i in range(1, 100 if control else 300):
        nodes[0].once("ACL", "SETUSER", f"display{i}", "reset", "on", f">password{i}", "~beds:*", "&*", "+@read", "+@pubsub", "+@connection")
    must(nodes[2].once("ACL", "DRYRUN", "display0", "PUBLISH", "c", "m"))
    reply = nodes[2].once("ACL", "SETUSER", "display0", "-publish")
    upgrade(world, nodes[2:], joins=nodes[:2])
    later = nodes[2].once("ACL", "SETUSER", "display1", "-publish")
    allowed = [node.name for node in nodes for user in ("display0", "display1") if node.once("ACL", "DRYRUN", user, "PUBLISH", "c", "m") == "OK"]
    return [reply, later] != ["OK", "OK"] or bool(allowed), f"revoking gave {reply!r}, and after the upgrade {later!r}; these still allow it: {allowed}"


judge(test)
