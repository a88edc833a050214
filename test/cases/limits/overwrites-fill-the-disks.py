#!/usr/bin/env python3
"""A store's own writes must never fill its disks, and a full store must take deletes.

Promises: O80, O81, and storage.md ("A store stops growing before it fills its disks").
Trigger: plain use. On two disks of 96 MiB, an app saves text until the store is full. It then replaces the values with
binary ones that are no longer. No checkpoint fits any more, the logs fill both disks, and from then on nothing is saved, not
even a DEL. A restart does not help. The control replaces the values with other text.
Cause: Gauge.nextCheckpoint (internal/island/room/room.go) lets a store grow by how well its last checkpoint compressed, and
sequencer.grows (internal/island/order/room.go) always admits a value that is no longer than the old one. Gauge.LogRoom lifts its
limit once the checkpoint no longer fits.
Suggested fix: refuse overwrites too while the disks are over their limit, or count logs as if they did not compress; keep room for deletes.
Showed: 3 of 3 runs.

Needs root, for tmpfs in a mount namespace of its own.
"""

import os
import shutil
import subprocess

from lib.stores import own_mounts
from lib.byhand import judge, settle
from lib.case import now, sleep, within
from lib.resp import Conn


def text():
    return os.urandom(15000).hex()


def save_until_refused(conn, pairs, patience):
    saved = 0
    for pair in pairs:
        end = now() + patience
        while conn("SET", *pair) != "OK":
            if now() > end:
                return saved
            sleep(0.1)
        saved += 1
        sleep(0.001)
    return saved


def test(world, control):
    a, _ = nodes = world.mesh("ab", start=False)
    for node in nodes:
        shutil.copytree(node.dir, node.dir + ".new")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m,mode=700", "disk", node.dir], check=True)
        shutil.copytree(node.dir + ".new", node.dir, dirs_exist_ok=True)
        node.start()
    settle(nodes)
    app = Conn(a.resp)
    count = save_until_refused(app, ((f"photo:{i}", text()) for i in range(5000)), 4)
    save_until_refused(app, ((f"photo:{i % count}", text() if control else os.urandom(30000)) for i in range(3 * count)), 4)

    def deletes():
        return within(8, lambda: isinstance(a.once("DEL", "photo:0"), int))

    if deletes():
        return False, f"expected a DEL to be saved after overwrites of {count} keys, and it was"
    for node in nodes:
        node.stop()
        node.start()
    after, free = deletes(), [shutil.disk_usage(n.dir).free >> 10 for n in nodes]
    return True, f"expected a DEL to be saved; it was refused, with {free} KiB free, and after a restart it gives {after or a.once('DEL', 'photo:0')!r}"


def main(world, control):
    try:
        return test(world, control)
    finally:
        for node in world.nodes:
            node.stop(9)
            if os.path.ismount(node.dir):
                subprocess.run(["umount", node.dir], check=True)


if __name__ == "__main__":
    own_mounts()
    judge(main)
