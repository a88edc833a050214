#!/usr/bin/env python3
"""The backup of a mesh that is well under its limit can be restored to the same nodes.

Usage: FILE ATOLL [--control]. The nodes have room for 28 MiB, the default in 174 MiB of memory. They hold 16 MiB of values, and
a history of 18 MiB, which is on disk. All disks are lost, and the backup is restored by the manual. The control has no history.
"""

import os
import time

from lib.byhand import World, judge, settle
from lib.case import SetupError
from lib.resp import Conn, Refusal


def main(world: World, control: bool) -> tuple[bool, str]:
    a, *_ = nodes = world.mesh("abc", "--max-store-mib", "28")
    app = Conn(a.resp, 15)
    # ATOLL.REPLACE is what restore --overwrite sends. It makes conflicts sooner than splits would.
    replace = "SET" if control else "ATOLL.REPLACE"
    for command, keys in [("SET", 1000)] + [(replace, 400), ("SET", 1000), ("SET", 1000), ("SET", 1000), ("SET", 1000)] * 3:
        for i in range(keys):
            if isinstance(reply := app(command, f"report:{i}", os.urandom(8000).hex()), Refusal):
                raise SetupError(f"{command}: {reply}")
    time.sleep(3)
    used = a.status()["store"]["bytes"] >> 20
    if a.once("SET", "beds", 12) != "OK" or (saved := a.cli("backup", "all.atoll")).returncode:
        raise SetupError("the first mesh is full")
    for node in nodes:
        node.stop()
        node.wipe()
    world.run("recover", "--dir", a.dir, "--id", a.name)
    for node in nodes:
        node.start()
    settle(nodes)
    for _ in range(3):
        done = a.cli("restore", "all.atoll")
        time.sleep(8)
    reply = a.once("SET", "new", 1)
    line = f"at {used} MiB: {saved.stderr.strip()} The third restore said {done.stdout + done.stderr!r}, and a new key then got {reply!r}"
    return done.returncode != 0 or reply != "OK", line


judge(main)
