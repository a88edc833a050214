#!/usr/bin/env python3
"""An import or a restore over keys that have just had conflicts must be saved.

Usage: python3 FILE ATOLL_BINARY [--control]. The control lets only one island write the keys.
"""

import os
import time

from lib.byhand import judge, settle
from lib.case import SetupError

KEYS, VALUE_BYTES = 500, 5000


def main(world, control):
    a, b, c, d = nodes = world.mesh("abcd", "--role", "keeper")
    keys = ["report:%04d" % i for i in range(KEYS)]
    for key in keys:
        a.ask("SET", key, "none")
    if a.cli("backup", "before.bak").returncode:
        raise SetupError("the backup failed")
    with open(os.path.join(world.dir, "reset.csv"), "w") as file:
        file.write("key,value\n" + "".join(key + ",none\n" for key in keys))

    # Two islands, one after the other, each write the keys. Then they merge.
    time.sleep(1)
    c.stop(), d.stop()
    for key in keys:
        a.ask("SET", key, os.urandom(VALUE_BYTES // 2).hex())
    a.stop(), b.stop(), c.start(), d.start()
    for key in keys if not control else ["other"]:
        c.ask("SET", key, os.urandom(VALUE_BYTES // 2).hex())
    a.start(), b.start()
    settle(nodes)
    time.sleep(6)
    if not control and len(a.ask("ATOLL.CONFLICTS", keys[-1])) != 1:
        raise SetupError("the merge left no conflict")

    failed = []
    for args in (["import", "reset.csv"], ["import", "reset.csv"], ["restore", "before.bak", "--discard"]):
        done = a.cli(*args)
        print(" ".join(args), "->", done.returncode, (done.stdout + done.stderr).strip().replace("\n", " "))
        if done.returncode:
            failed.append(" ".join(args))
    left = sum(a.ask("GET", key) != "none" for key in keys)
    return bool(failed or left), "%d of 3 commands failed in a whole mesh at rest, and %d of %d keys were not written" % (len(failed), left, KEYS)


judge(main, http=True)
