#!/usr/bin/env python3
"""restore --overwrite keeps each value that it replaces as a conflict (cli.md).

Usage: python3 FILE ATOLL_BINARY [--control]. The control sets no --history-age.
"""

import signal
import subprocess
import sys
import time

from lib.ops import SetupError, World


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


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with World(sys.argv[1]) as world:
            broken, line = main(world, "--control" in sys.argv[2:])
    except (SetupError, OSError, subprocess.SubprocessError) as error:
        print("SET-UP FAILED: %s" % error)
        sys.exit(2)
    print(("BROKEN: " if broken else "HELD: ") + line)
    sys.exit(1 if broken else 0)
