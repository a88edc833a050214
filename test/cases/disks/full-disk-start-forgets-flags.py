#!/usr/bin/env python3
"""The folder remembers the flags of a good start, also if the disk had room only later.

Usage: FILE ATOLL [--control]. Needs root, for a small tmpfs in a mount namespace of its own. The control's disk is never full.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from lib.byhand import World, judge
from lib.case import SetupError


def main(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc")
    c, filler = nodes[2], os.path.join(nodes[2].dir, "filler")
    c.ask("SET", "beds", "12")
    c.stop()
    password = os.path.join(world.dir, "password")
    with open(password, "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.write("a long password\n")
    shutil.copytree(c.dir, c.dir + ".copy")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "disk", c.dir], check=True)
    try:
        shutil.copytree(c.dir + ".copy", c.dir, dirs_exist_ok=True)
        world.run("if=/dev/zero", f"of={filler}", "bs=4k", f"count={1 if control else 5000}", binary="dd")
        c.start("--password-file", password)
        time.sleep(3)
        os.remove(filler)
        time.sleep(3)
        status = c.cli("status", "--wait", "30s", "--password-file", password)
        if status.returncode or "NOAUTH" not in str(c.once("GET", "beds")):
            raise SetupError(status.stderr or "no password is asked for")
        c.stop()
        c.start()
        time.sleep(4)
        answer = str(c.once("GET", "beds"))
    finally:
        c.stop(signal.SIGKILL)
        subprocess.run(["umount", c.dir], check=True)
    return "NOAUTH" not in answer, f"the status said {status.stdout.splitlines()[0]!r}; after a restart, GET with no password gets {answer!r}"


if __name__ == "__main__" and "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])


if __name__ == "__main__":
    judge(main)
