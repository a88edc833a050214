#!/usr/bin/env python3
"""A user with `+atoll.take -decrby` can no longer take, though ACL LIST shows the grant. In 0.4.0 it can.

Usage: FILE ATOLL_BINARY [--control]

Promise: docs/users.md ("Granting one by name, as in +atoll.take, is enough by itself").
Trigger: a revocation of DECRBY, or of @string, follows the grant. An upgrade thus locks out such a user. The control has the other order.
Cause: MayDoThrough (internal/data/users/user.go) counts the grant by name as one of DECRBY, which the later revocation beats.
"""

from lib.users import login, must
from lib.byhand import World, judge


def test(world: World, control: bool) -> tuple[bool, str]:
    node, rules = world.mesh("ab")[0], ["-decrby", "+atoll.take"] if control else ["+atoll.take", "-decrby"]
    must(node.ask("ATOLL.STOCK", "beds", "", 10), 10)
    must(node.ask("ACL", "SETUSER", "ward", "on", ">a-long-password", "~beds", *rules))
    reply = login(node, "ward", "a-long-password")("ATOLL.TAKE", "beds", 1)
    return reply != 9, f"expected 9 beds left; got {reply!r}"


judge(test)
