#!/usr/bin/env python3
"""A token of saved writes must not get the final error for lost ones.

The keepers' disks are lost twice, and the mesh is recovered each time. Later two caches are cut off. An app saves a SET at
a keeper, and moves with its token to a cache. That must say STALE until the heal. The control has one recovery.

Usage: FILE ATOLL [--control].
"""

import signal
import time

from lib.byhand import World, judge, settle, split
from lib.case import SetupError
from lib.resp import Conn

ROLES = {name: ["--role", "keeper" if name in "ab" else "cache"] for name in "abcd"}


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d = nodes = world.mesh("abcd", each=ROLES)
    for _ in range(1 if control else 2):
        for node in (a, b):
            node.stop(signal.SIGKILL)
        for node in (a, b):
            node.wipe()
        if (done := world.run("recover", "--dir", a.dir, "--id", a.name)).returncode:
            raise SetupError(f"recover failed: {done.stderr}")
        for node in (a, b):
            node.start()
        settle(nodes)
        c.ask("SET", "beds", 12)
        time.sleep(8)
    split([a, b], [c, d])
    time.sleep(4)
    a.ask("SET", "first", 1)
    app = Conn(a.resp, 15)
    if (reply := app("SET", "beds", 9)) != "OK":
        raise SetupError(f"SET got {reply}")
    moved = Conn(d.resp, 15)
    moved("ATOLL.SESSION", app("ATOLL.SESSION"))
    during = moved("GET", "beds")
    split()
    settle(nodes)
    time.sleep(2)
    return str(during).startswith("ERR"), f"in the split the token got {during!r}; after the heal the same session reads {moved('GET', 'beds')!r}"


if __name__ == "__main__":
    judge(main)
