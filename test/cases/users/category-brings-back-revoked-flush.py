#!/usr/bin/env python3
"""O20: no category grants FLUSHDB or FLUSHALL.

Trigger: a user is granted `+flushdb` for a clean-up, and loses it to `-@dangerous` (or `-@write`, `-@keyspace`). Later it is granted
`+@all` (or that category). FLUSHDB then works again, and empties every site. There is no fault.
Cause: internal/data/users/history.go, replaces lets a category's grant drop its revocation, which uncovers the older `+flushdb`.
Only `-@all` is spared.
Fix: when a rule revokes a category that holds those commands, also revoke them by name; or keep every category's revocation, as for `-@all`.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control revokes with `-@all`.
"""

from lib.users import login, must
from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b = world.mesh("ab")
    must(a.ask("SET", "beds", "12"))
    must(a.ask("ACL", "SETUSER", "app", "on", ">a-long-password", "~*", "+@all", "+flushdb"))
    must(a.ask("ACL", "SETUSER", "app", "-@all" if control else "-@dangerous"))
    app = login(b, "app", "a-long-password")
    must(app("FLUSHDB")[:6], "NOPERM")
    must(a.ask("ACL", "SETUSER", "app", "+@all"))
    answer = app("FLUSHDB")
    return not answer.startswith("NOPERM"), f"expected NOPERM for a revoked FLUSHDB after +@all; got {answer[:6]!r}, and beds is {b.ask('GET', 'beds')!r}"


if __name__ == "__main__":
    judge(main)
