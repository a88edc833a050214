#!/usr/bin/env python3
"""restore --overwrite keeps each value that it replaces as a conflict (cli.md).

Usage: python3 FILE ATOLL_BINARY [--control]. The control sets no --history-age.
"""

import time

from lib.byhand import judge
from lib.case import SetupError


def main(world, control):
    a, b, c = world.mesh("abc", *([] if control else ["--history-age", "8s"]))
    a.ask("SET", "beds", "40")
    if a.cli("backup", "old.bak").returncode:
        raise SetupError("the backup failed")
    a.ask("SET", "beds", "35")
    time.sleep(20)  # 35 stays the current value for longer than the age
    done = a.cli("restore", "old.bak", "--overwrite")
    print("restore ->", done.returncode, (done.stdout + done.stderr).strip())
    value, losers = a.ask("GET", "beds"), [entry[1] for entry in a.ask("ATOLL.CONFLICTS", "beds")]
    return "35" not in [value, *losers], "just after the restore, beds is %s with the conflicts %s" % (value, losers)


judge(main, http=True)
