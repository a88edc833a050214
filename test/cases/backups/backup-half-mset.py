#!/usr/bin/env python3
"""A backup holds half of an MSET that was saved while it ran.

Usage: python3 FILE ATOLL_BINARY [--control]. The control saves the MSET before the backup.
"""

import os
import subprocess

from lib.byhand import judge
from lib.case import ENV, SetupError


def main(world, control):
    a, _ = world.mesh("ab")
    for first in range(0, 60000, 200):
        a.ask("MSET", *[w for i in range(first, first + 200) for w in ("pos:%06d" % i, os.urandom(32).hex())])
    a.ask("MSET", "free", "2" if control else "1", "used", "2" if control else "1")
    # The reader sets the pace, so the moment is certain.
    backup = subprocess.Popen([world.binary, "backup", "-", "--resp", a.addr], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=ENV)
    world.others.append(backup)
    data = backup.stdout.read(200000)
    a.ask("MSET", "free", "2", "used", "2")
    with open(os.path.join(world.dir, "all.bak"), "wb") as file:
        file.write(data + backup.stdout.read())
    a.ask("DEL", "free", "used")
    if backup.wait(30) or a.cli("restore", "all.bak").returncode:
        raise SetupError("the backup or the restore failed")
    free, used = a.ask("MGET", "free", "used")
    return free != used, "the two keys were always equal, and the backup has %s and %s" % (free, used)


judge(main, http=True)
