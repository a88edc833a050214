#!/usr/bin/env python3
"""Restoring a conflict is safe to repeat.

Usage: python3 FILE ATOLL_BINARY [--control]. The control names the conflict's version.
"""

import time

from lib.byhand import judge, settle
from lib.case import SetupError


def main(world, control):
    a, b, c, d = nodes = world.mesh("abcd")
    a.ask("SET", "beds", "40")
    time.sleep(1)
    c.stop(), d.stop()
    a.ask("SET", "beds", "35")
    a.stop(), b.stop(), c.start(), d.start()
    c.ask("SET", "beds", "38")
    a.start(), b.start()
    settle(nodes)
    time.sleep(3)
    losers = a.ask("ATOLL.CONFLICTS", "beds")
    if [entry[1] for entry in losers] != ["35"]:
        raise SetupError("the merge gave %s" % losers)
    values = []
    for _ in range(2):
        done = a.cli("conflicts", "restore", "beds", *([losers[0][3]] if control else []))
        values.append(a.ask("GET", "beds"))
        print("exit %d: %s beds = %s" % (done.returncode, (done.stdout + done.stderr).strip(), values[-1]))
    return values[0] != values[1], "beds is %s after the command, and %s after its repeat" % tuple(values)


judge(main, http=True)
