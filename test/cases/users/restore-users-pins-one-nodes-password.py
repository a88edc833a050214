#!/usr/bin/env python3
"""O22, O34, O3: `default` has each node's --password-file as its password, and a restore with --users gives back the users as they were.

Trigger: nodes have their own password files, and nobody has edited `default`. `atoll backup` through node a, and then
`atoll restore --users` into the same mesh. From then on every node accepts a's password and refuses its own, so the other nodes'
apps are locked out. And no password file counts any more: after a's is changed and a is restarted, the old password still has all
rights, and the new one is refused. That second part also strikes a mesh with one password for all nodes. There is no fault.
Cause: internal/data/users/user.go, Line lists the node's own password as a `#hash` of `default`. cmd/atoll/bulk/users.go, saveUsers
saves that line, and LoadUsers replays it after `reset`, which revokes every node's own password for the whole mesh.
Fix: leave the node's own password out of the backup (save `nopass`, under which each node asks for its own).
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control restores without --users.
"""

import os

from lib.users import admits, listening, login, must, serving
from lib.byhand import World, judge
from lib.case import sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    def password_file(name, text):
        path = os.path.join(world.dir, name + ".password")
        with open(path, "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            file.write(text + "\n")
        return ["--password-file", path]

    files = {name: password_file(name, "password-of-" + name) for name in "abc"}
    a, b, _ = nodes = world.mesh("abc", each=files, start=False)
    for node in nodes:
        node.start()
    for node in nodes:
        serving(node, "default", "password-of-" + node.name)
    must(login(a, "default", "password-of-a")("ACL", "SETUSER", "display", "on", ">a-long-password", "~beds:*", "+@read"))
    must(a.cli("backup", "backup.atoll", *files["a"]).returncode, 0)
    must(a.cli("restore", "backup.atoll", *files["a"], *([] if control else ["--users"])).returncode, 0)
    sleep(1)
    came = {"b takes its own password": admits(b, "default", "password-of-b"), "b refuses a's": not admits(b, "default", "password-of-a")}
    a.stop()
    password_file("a", "a-new-password")
    a.start()
    listening(a)
    sleep(3)
    came |= {"a takes its new one": admits(a, "default", "a-new-password"), "a refuses its old one": not admits(a, "default", "password-of-a")}
    return not all(came.values()), f"expected all of these to be true after the restore: {came}"


if __name__ == "__main__":
    judge(main)
