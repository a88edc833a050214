#!/usr/bin/env python3
"""Nodes that keep no copy neither stand by in place of ready keepers, nor stop new keys.

Usage: FILE ATOLL [--control]. Three keepers with ample room hold 8 MiB. Three nodes with more RAM join, each with room for 2 MiB,
as in a small container on a large machine. In the control they have less RAM.
"""

import os
import shutil
import time

from lib.byhand import Node, World, judge
from lib.case import SetupError
from lib.resp import Conn


def main(world: World, control: bool) -> tuple[bool, str]:
    keepers = world.mesh("abc")
    for i in range(140):
        if keepers[0].ask("SET", f"photo:{i}", "x" * 60000) != "OK":
            raise SetupError("the store did not fill")
    time.sleep(2)
    for i in range(3):
        flags = ["--ram-gib", str((8 if control else 128) + i), "--max-store-mib", "2", "--seed", f"127.0.0.1:{keepers[0].mesh}"]
        small = Node(world, f"small{i}", flags)
        os.mkdir(small.dir, 0o700)
        shutil.copy(os.path.join(keepers[0].dir, "secret"), small.dir)
        small.start()
    time.sleep(10)
    wait = keepers[0].cli("status", "--wait", "20s")
    standby = keepers[0].status()["standby"]
    app = Conn(keepers[0].resp, 15)
    for i in range(60):
        app("SET", f"more:{i}", "x" * 60000)
        time.sleep(0.05)
    time.sleep(20)
    reply = app("SET", "beds", 12)
    line = f"the standby is {standby}; status --wait on the host gave {wait.returncode} {wait.stderr.strip()!r}; 20 s after 3 MiB more, SET gave {reply!r}"
    return wait.returncode != 0 or reply != "OK", line


judge(main)
