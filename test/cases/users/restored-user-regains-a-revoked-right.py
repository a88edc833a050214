#!/usr/bin/env python3
"""A backup gives a user a right that a merge had denied it, and ACL LIST shows that right.

Promises: O26, O34 (a revocation beats a grant that had not seen it; users come back with their rights).
Trigger: in a split, one side revokes @string, and the other then grants atoll.take by name. The merged user may not take.
After `restore --users` into a new mesh it may. In the control both changes are made with no split.
Cause: User.CommandRules lists the rules by time, and corrects only MayRun. MayDoThrough also depends on which rule had seen which.
"""

from lib.byhand import Node, World, judge, settle, split
from lib.case import SetupError, need
from lib.resp import Refusal

from lib.users import login


def may_take(node: Node) -> bool:
    conn = login(node, "clerk", "password")
    if conn is None:
        raise SetupError("the user cannot log in")
    return not isinstance(conn("ATOLL.TAKE", "beds", 1), Refusal)


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d = nodes = world.mesh("abcd", "--beacons=false")
    a.ask("ATOLL.STOCK", "beds", "", 10)
    a.ask("ACL", "SETUSER", "clerk", "on", ">password", "~*", "+@string")
    if not control:
        split([a, b], [c, d])
        need(20, "no split", lambda: c.status()["members"] == a.status()["members"] == 2)
    a.ask("ACL", "SETUSER", "clerk", "-@string")
    c.ask("ACL", "SETUSER", "clerk", "+atoll.take")
    split()
    settle(nodes)
    before = may_take(a)
    new, _ = world.mesh("ef", "--beacons=false")
    if a.cli("backup", "b.atoll").returncode or new.cli("restore", "--users", "b.atoll").returncode:
        raise SetupError("the backup or the restore failed")
    after = may_take(new)
    return before != after, f"expected the same right to take before and after the restore, got {before} and {after}"


judge(test)
