#!/usr/bin/env python3
"""While one node still runs 0.4.0, `restore --users` silently ends every node's own password, which worked at the backup.

Usage: FILE ATOLL_BINARY [--control]

Promise: docs/cli.md (each node keeps its own password).
Trigger: default has a second password. The operator backs up, changes one of its rules, and restores. The control has no old node.
Cause: MeshLine (internal/data/users/user.go) writes "nopass #second". Below level.OwnPasswords, applyTo (edit.go) does not
  grant ownPassword, so "reset nopass #second" leaves only the second. A mesh of 0.4.0 alone keeps both.
"""

import os
from pathlib import Path

from lib.users import admits, login, must, serving
from lib.byhand import World, judge
from lib.case import sleep
from lib.releases import install, release

OWN = "the-nodes-own-password"


def test(world: World, control: bool) -> tuple[bool, str]:
    Path(world.dir, "password").write_text(OWN)
    flag = "--password-file=" + os.path.join(world.dir, "password")
    nodes = world.mesh("abc", flag, binary="" if control else release("0.4.0"), start=False)
    for node in nodes:
        node.start()
    for node in nodes:
        serving(node, "default", OWN)
    sleep(3)  # for the third to get a copy
    install(world.binary, nodes[:2])
    for node in nodes[:2]:
        serving(node, "default", OWN)
    must(nodes[0].cli("status", "--wait", "30s", flag).returncode, 0)
    admin = login(nodes[0], "default", OWN)
    must(admin("ACL", "SETUSER", "default", ">a-second-password"))
    must(nodes[0].cli("backup", "file", flag).returncode, 0)
    must(admin("ACL", "SETUSER", "default", "-keys"))
    code = nodes[0].cli("restore", "file", "--users", flag).returncode
    install(world.binary, nodes[2:])
    serving(nodes[2], "default", "a-second-password")
    shut = [n.name for n in nodes if not admits(n, "default", OWN)]
    return bool(shut), f"expected each node to keep its password; the restore exited with {code}, and these refuse it: {shut}"


judge(test)
