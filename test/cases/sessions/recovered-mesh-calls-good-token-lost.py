#!/usr/bin/env python3
"""In a mesh that has been recovered, a token of saved writes must not get the final error for lost ones.

The keepers' disks are lost, and the mesh is recovered. Later two caches are cut off, and restart. An app saves a SET there, and moves
with its token to a keeper. That must say STALE until the heal. The control's mesh was never recovered.

Usage: FILE ATOLL [--control].
"""

import signal
import time

from lib.byhand import World, judge, settle, split
from lib.case import SetupError
from lib.resp import Conn

ROLES = {name: ["--role", "keeper" if name in "ab" else "cache", "--site", "hq" if name in "ab" else "camp"] for name in "abcd"}


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d = nodes = world.mesh("abcd", each=ROLES)
    if not control:
        for node in (a, b):
            node.stop(signal.SIGKILL)
        for node in (a, b):
            node.wipe()
        if (done := world.run("recover", "--dir", a.dir, "--id", a.name)).returncode:
            raise SetupError(f"recover failed: {done.stderr}")
        for node in (a, b):
            node.start()
        settle(nodes)
    a.ask("SET", "beds", 12)
    time.sleep(10)
    split([a, b], [c, d])
    time.sleep(4)
    for node in (c, d):
        node.stop()
    for node in (c, d):
        node.start()
    c.ask("SET", "first", 1)
    app = Conn(c.resp, 15)
    if (reply := app("SET", "beds", 9)) != "OK":
        raise SetupError(f"SET got {reply}")
    token = app("ATOLL.SESSION")
    moved = Conn(a.resp, 15)
    moved("ATOLL.SESSION", token)
    during = moved("GET", "beds")
    split()
    settle(nodes)
    time.sleep(2)
    return str(during).startswith("ERR"), f"in the split the token got {during!r}; after the heal the same session reads {moved('GET', 'beds')!r}"


if __name__ == "__main__":
    judge(main)
