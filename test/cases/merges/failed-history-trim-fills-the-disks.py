#!/usr/bin/env python3
"""A trim of the history that does not fit must not keep the disk full.

Promises: O70, O81, and storage.md ("A checkpoint cannot be written: ... the disk still counts as working"). conflicts.md asks for room
for two histories, but no limit or warning sees to that.
Trigger: plain use with --history-age. The history has grown to 55 MB on disks of 96 MiB, and its oldest entry ages out. Every keeper starts a copy
at the same moment, fills its disk, and leaves the half-written file there. From then on nothing is saved, not even a DEL or the next
horizon, which would make the copy small. A restart does not help. The control's disks have 200 MiB.
Cause: Replica.writeCheckpoint (internal/storage/replica/checkpoint.go) only closes the new history file after a failed Prune, and
Folder.Sweep (internal/storage/disk/folder.go) removes only histories with lower numbers.
Suggested fix: remove that file, at a start too. Skip the prune, but still write the checkpoint, while the disk lacks room for the copy.
Showed: 2 of 2 runs.

Needs root, for tmpfs in a mount namespace of its own.
"""

import os
import shutil
import subprocess

from lib.stores import own_mounts
from lib.byhand import judge, settle
from lib.case import SetupError, now, sleep, within


def test(world, control):
    a, _ = nodes = world.mesh("ab", "--history-age", "20s", start=False)
    for node in nodes:
        shutil.copytree(node.dir, node.dir + ".new")
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={200 if control else 96}m,mode=700", "disk", node.dir], check=True)
        shutil.copytree(node.dir + ".new", node.dir, dirs_exist_ok=True)
        node.start()
    settle(nodes)
    a.ask("SET", "beds", 40)
    a.ask("ATOLL.REPLACE", "beds", 35)
    began = now()
    sleep(8)
    for i in range(1000):  # As `atoll restore --overwrite` does, this keeps each old value as a conflict.
        a.ask("ATOLL.REPLACE", f"photo:{i % 10}", os.urandom(55000))
        sleep(0.002)
    if now() - began > 19:
        raise SetupError("the history grew too slowly")
    before = [shutil.disk_usage(n.dir).free >> 20 for n in nodes]
    sleep(began + 27 - now())

    def deletes():
        return within(8, lambda: isinstance(a.once("DEL", "photo:0"), int))

    if deletes():
        return False, "expected a DEL to be saved after the trim was due, and it was"
    for node in nodes:
        node.stop(9)
        node.start()
    after, free = deletes(), [shutil.disk_usage(n.dir).free >> 20 for n in nodes]
    histories = sum(name.startswith("history-") for name in os.listdir(a.dir))
    return True, f"expected a DEL to be saved; free MiB fell from {before} to {free}, with {histories} history files, and after a restart DEL gives {after or a.once('DEL', 'photo:0')!r}"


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
