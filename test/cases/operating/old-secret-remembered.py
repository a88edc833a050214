#!/usr/bin/env python3
"""After the two steps of "atoll new-secret --help", the old secret must open nothing.

Usage: python3 FILE ATOLL_BINARY [--control]. The control gives the old secret in the environment, which is never remembered.
"""

import os
import shutil

from lib.byhand import judge, settle
from lib.case import ENV, SetupError


def main(world, control):
    a, b, c, lost = world.mesh(["a", "b", "c", "lost"])
    lost.stop()
    old, new = os.path.join(world.dir, "mesh.secret"), os.path.join(world.dir, "next.secret")
    shutil.copy(os.path.join(a.dir, "secret"), old)
    with open(os.open(new, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(world.run("new-secret", "--secret-file", old).stdout)

    def restart_each(*flags):
        for node in (a, b, c):
            node.stop()
            node.start(*flags)
            settle([a, b, c])

    # "1. Restart each node in turn with the new secret in --secret-file, and the present one in --old-secret-file."
    if control:
        ENV["ATOLL_OLD_SECRET"] = open(old).read().strip()
    restart_each("--secret-file", new, *([] if control else ["--old-secret-file", old]))
    ENV.pop("ATOLL_OLD_SECRET", None)
    # "2. Once every node has done so, restart each again without the old one."
    restart_each("--secret-file", new)
    a.cli("forget", "lost")
    a.ask("SET", "written-after-the-change", "private")
    print("status:", a.cli("status").stdout.splitlines()[0])

    lost.start()  # it has only the old secret
    try:
        value = lost.ask("GET", "written-after-the-change", patience=12)
    except SetupError:
        if lost.process.poll() is not None:
            raise
        return False, "the node with only the old secret is cut off"
    return True, "after both steps, a node with only the old secret joined, read %r and got %s for a write" % (value, lost.ask("SET", "x", "1"))


judge(main, http=True)
