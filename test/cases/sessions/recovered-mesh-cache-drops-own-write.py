#!/usr/bin/env python3
"""In a mesh that was once recovered, a cache must still show the writes that it has saved.

Keepers a and b lose their disks, and the mesh is recovered. Later a camp of three caches is cut off, and its node e gets a new disk.
An app saves beds = 9 on e. Then e goes over to the keepers, and the app reads the key there. The control has no recovery.

Usage: FILE ATOLL [--control].
"""

import signal
import time

from lib.byhand import World, judge, settle, split
from lib.case import SetupError
from lib.resp import Conn

ROLES = {name: ["--role", "keeper" if name in "ab" else "cache", "--site", "hq" if name in "ab" else "camp"] for name in "abcde"}


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d, e = nodes = world.mesh("abcde", each=ROLES)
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
    time.sleep(8)
    split([a, b], [c, d, e])
    time.sleep(4)
    e.stop()
    e.wipe()
    e.start()
    e.ask("SET", "first", 1)
    app = Conn(e.resp, 15)
    if (got := [app("SET", "beds", 9), app("GET", "beds")]) != ["OK", "9"]:
        raise SetupError(f"the app got {got}")
    time.sleep(3)
    split([a, b, e], [c, d])
    same, new = set(), set()
    for _ in range(50):
        time.sleep(0.2)
        same.add(app("GET", "beds"))
        new.add(e.once("GET", "beds"))
    return "12" in same | new, f"after saving and reading 9, the app's connection got {same}, and new ones to that node got {new}"


if __name__ == "__main__":
    judge(main)
