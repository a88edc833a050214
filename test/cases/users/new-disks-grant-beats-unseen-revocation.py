#!/usr/bin/env python3
"""O26, O24: a revocation beats a grant that had not seen it.

Trigger: in a split, a user is turned off through node c, and that is confirmed on three disks. Then c gets a new disk, and joins the other side.
There a routine `ACL SETUSER app on` is sent through it. After the merge the user is on everywhere, and the revocation is gone.
Cause: internal/data/users/history.go, a clock has one stamp for each node ID (role/member/users.go, wireUsers), so a later rule
of that ID claims to have seen all its earlier ones, even from another folder.
Fix: name each run or folder in the clock, as records' origins do.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control sends the grant through another node of that side.
"""

from lib.users import admits, must, serving
from lib.byhand import World, judge, split
from lib.case import need, sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d, e = nodes = world.mesh("abcde", "--role", "keeper")
    must(a.ask("ACL", "SETUSER", "app", "on", ">a-long-password", "~*", "+@all"))
    split([a, b, c], [d, e])
    sleep(3)
    must(c.ask("ACL", "SETUSER", "app", "off"))
    must(admits(a, "app", "a-long-password"), False)
    c.stop()
    c.wipe()
    split([a, b], [c, d, e])
    c.start()
    serving(c, "app", "a-long-password")
    must((d if control else c).ask("ACL", "SETUSER", "app", "on", "+set"))
    split()
    need(40, "no merge", lambda: all(node.status()["members"] == 5 for node in nodes))
    sleep(2)
    on = [node.name for node in nodes if admits(node, "app", "a-long-password")]
    return bool(on), f"expected the user to end up off; it can log in on {on}"


if __name__ == "__main__":
    judge(main)
