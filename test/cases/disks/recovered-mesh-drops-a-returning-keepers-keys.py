#!/usr/bin/env python3
"""After `recover`, a sound keeper returns. Many of its keys read as missing, though nobody has touched them.

Promise: "If a sound keeper does return, its data merges" (docs/deploying.md, O67). Keys go to the history only past
1.4 million freed keys after a write-off (docs/merging.md).

Steps: a mesh of three has 2,000 keys. One keeper is switched off, and the other two lose their disks. The operator recovers one,
as the manual says. Apps then set and delete 50,000 other keys, which are freed. The third keeper is switched on again.

Expected: all 2,000 keys have their values.
Seen: 1,447 read as missing. They are only in the history, as losers to deletes that nobody made.
Cause, from the code: the recovered mesh knows of no absent node and no write-off, so it frees at once and keeps no exact list
(`limitFreedList` in `member/written_off.go`). `Floor.Outlived` then goes by the shared table of `store/freed_times.go`,
and takes another key's delete for this key's.

Usage: FILE ATOLL_BINARY [--control]. In the control the other keys are not deleted.
"""

import signal

from lib.byhand import World, judge, settle
from lib.case import sleep
from lib.resp import Conn

KEYS, OTHERS = [f"bed:{i}" for i in range(2000)], 50_000


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b, _ = world.mesh("abc", "--beacons=false")
    Conn(a.resp).pipeline([("SET", key, 1) for key in KEYS])
    settle(nodes)
    for node in reversed(nodes):
        node.stop(signal.SIGKILL)
    a.wipe()
    b.wipe()
    world.run("recover", "--dir", a.dir, "--id", "a").check_returncode()
    a.start()
    b.start()
    settle([a, b])
    for first in range(0, OTHERS, 500):
        names = [f"session:{i}" for i in range(first, first + 500)]
        a.ask("MSET", *[word for name in names for word in (name, 1)])
        if not control:
            a.ask("DEL", *names)
    sleep(25)
    nodes[2].start()
    settle(nodes)
    sleep(5)
    missing = [key for key, value in zip(KEYS, Conn(a.resp).pipeline([("GET", key) for key in KEYS])) if value is None]
    listed = sum(bool(a.ask("ATOLL.CONFLICTS", key)) for key in missing)
    return bool(missing), f"{len(missing)} of {len(KEYS)} keys are missing; {listed} of those list a conflict"


judge(test)
