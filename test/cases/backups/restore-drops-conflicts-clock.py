#!/usr/bin/env python3
"""A backup restored into an empty mesh has every conflict, whatever that mesh's wall clocks say.

Usage: python3 FILE ATOLL_BINARY [--control]. The control leaves the new machines' clocks right.
"""

import os
import signal
import time

from lib.byhand import judge, settle
from lib.case import SetupError


def main(world, control):
    a, b, c, d = nodes = world.mesh("abcd")
    a.ask("MSET", "beds:1", "40", "beds:2", "40")
    time.sleep(1)
    c.stop(), d.stop()
    a.ask("MSET", "beds:1", "35", "beds:2", "12")
    a.stop(), b.stop(), c.start(), d.start()
    c.ask("SET", "beds:1", "38"), c.ask("DEL", "beds:2")
    a.start(), b.start()
    settle(nodes)
    time.sleep(3)

    def state(node):
        return {key: (node.ask("GET", key), [entry[1] for entry in node.ask("ATOLL.CONFLICTS", key)]) for key in ("beds:1", "beds:2")}

    before = state(a)
    if before != {"beds:1": ("38", ["35"]), "beds:2": (None, ["12"])} or a.cli("backup", "all.bak").returncode:
        raise SetupError("the merge gave %s, or the backup failed" % before)
    for node in nodes:
        node.stop(signal.SIGKILL)

    # The flag is the one with which "atoll up" sets a node's wall clock.
    offset = os.path.join(world.dir, "offset")
    with open(offset, "w") as file:
        file.write("0s" if control else "-5m")
    x, _ = world.mesh("xy", "--clock-offset-file", offset)
    done = x.cli("restore", "all.bak")
    print("restore ->", done.returncode, done.stdout.strip(), done.stderr.strip())
    print("status:", x.cli("status").stdout.splitlines()[0])
    after = state(x)
    return done.returncode == 0 and after != before, "the backup has %s, and the new mesh %s" % (before, after)


judge(main, http=True)
