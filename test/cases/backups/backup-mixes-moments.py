#!/usr/bin/env python3
"""A backup has each key as it was at some moment, with every value and conflict.

Usage: python3 FILE ATOLL_BINARY [--control]. The control settles the conflicts before the backup, not during it.
"""

import os
import signal
import subprocess
import time

from lib.byhand import judge, settle
from lib.case import ENV, SetupError
from lib.resp import Conn


def main(world, control):
    a, b, c, d = nodes = world.mesh("abcd", "--role", "keeper")
    conn = Conn(a.resp)
    for first in range(0, 60000, 200):
        if conn("MSET", *[w for i in range(first, first + 200) for w in ("pos:%06d" % i, os.urandom(32).hex())]) != "OK":
            raise SetupError("cannot load the keys")
    a.ask("MSET", "beds:1", "40", "beds:2", "40")

    # One island counts both wards. The other, later, counts one and deletes the other.
    time.sleep(1)
    c.stop(), d.stop()
    a.ask("MSET", "beds:1", "35", "beds:2", "12")
    a.stop(), b.stop(), c.start(), d.start()
    c.ask("SET", "beds:1", "38"), c.ask("DEL", "beds:2")
    a.start(), b.start()
    settle(nodes)
    time.sleep(3)

    def state(node, key):
        return node.ask("GET", key), sorted(str(entry[1]) for entry in node.ask("ATOLL.CONFLICTS", key))

    def settle_conflicts():
        for key in moments:
            if b.cli("conflicts", "restore", key).returncode:
                raise SetupError("cannot restore the conflict of " + key)

    moments = {key: [state(a, key)] for key in ("beds:1", "beds:2")}
    if moments != {"beds:1": [("38", ["35"])], "beds:2": [(None, ["12"])]}:
        raise SetupError("the merge gave %s" % moments)
    if control:
        settle_conflicts()
    # As in "atoll backup - | ssh ...": the reader sets the pace, so the moment is certain.
    backup = subprocess.Popen([world.binary, "backup", "-", "--resp", a.addr], stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=ENV)
    world.others.append(backup)
    data = backup.stdout.read(200000)
    if not control:
        settle_conflicts()
    time.sleep(0.5)
    data += backup.stdout.read()
    print("backup ->", backup.wait(30), backup.stderr.read().decode().strip())
    if backup.returncode:
        raise SetupError("the backup failed")
    with open(os.path.join(world.dir, "all.bak"), "wb") as file:
        file.write(data)
    for key in moments:
        moments[key].append(state(a, key))
    for node in nodes:
        node.stop(signal.SIGKILL)

    x, _ = world.mesh("xy")
    if x.cli("restore", "all.bak").returncode:
        raise SetupError("the restore failed")
    bad = []
    for key, (before, after) in moments.items():
        value, losers = got = state(x, key)
        print("%s was %s, then %s; the backup has %s" % (key, before, after, got))
        if before[1][0] not in [value, *losers]:
            bad.append("%s = %s" % (key, before[1][0]))
    return bool(bad), "saved values that the mesh had throughout, and the backup has neither as value nor as conflict: %s" % (bad or "none")


judge(main, http=True)
