#!/usr/bin/env python3
"""A backup by a user who may read all but some keys leaves those out, with no warning.

Usage: FILE ATOLL_BINARY [--control]

Promise: a limited user's backup says what it lacks (journal/bugs/limited-backup-said-nothing.md).
Trigger: the user's pattern is ~[^_]*, which is how an ACL excludes keys. The control's is ~beds*.
Cause: bulk.Backup judges by one random key of capitals and digits, which such a pattern matches.
"""

from lib.byhand import World, judge
from lib.case import SetupError


def test(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab")
    a.ask("MSET", "beds", 1, "_private", 2)
    a.ask("ACL", "SETUSER", "app", "on", "nopass", "~beds*" if control else "~[^_]*", "+@all")
    done = a.cli("backup", "backup.atoll", "--user", "app")
    if done.returncode or "1 key " not in done.stderr:
        raise SetupError(done.stderr)
    return "only the keys" not in done.stderr, f"the backup of 1 key out of 2 said {done.stderr!r}"


judge(test)
