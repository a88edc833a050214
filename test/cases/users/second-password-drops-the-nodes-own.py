#!/usr/bin/env python3
"""O22, O17: `>password` adds a password.

Trigger: `default` has once been given `nopass`, as the manual's rescue command does. Nodes go on asking for their own password, and ACL LIST
shows its hash. An administrator then adds a second one, as the first step of a change. Every node now refuses its own password, and ends
its apps' connections. There is no fault.
Cause: internal/data/users/user.go, userOf puts the node's password in the place of `nopass`, which `>password` revokes (rule.go, passwordRules).
Fix: have `nopass` for `default` also grant an item that stands for each node's own password.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control leaves out the rescue command.
"""

from pathlib import Path

from lib.users import admits, login, must, serving
from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    password = Path(world.dir, "password")
    password.touch(0o600)
    password.write_text("the-nodes-password\n")
    a, b = world.mesh("ab", "--password-file", str(password), start=False)
    a.start()
    b.start()
    serving(a, "default", "the-nodes-password")
    if not control:
        rescuer = login(a, "atoll.rescue", Path(a.dir, "secret").read_text().strip())
        must(rescuer(*"ACL SETUSER default on nopass allkeys allchannels +@all".split()))
    serving(b, "default", "the-nodes-password")
    added = login(a, "default", "the-nodes-password")("ACL", "SETUSER", "default", ">a-second-password")
    works = admits(b, "default", "the-nodes-password")
    return not works, f"expected the first password to outlast `>second`; that got {added!r}, and the first {'works' if works else 'is refused'}"


if __name__ == "__main__":
    judge(main)
