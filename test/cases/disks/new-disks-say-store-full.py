#!/usr/bin/env python3
"""A store that fits its disks still fits once they are replaced by equal ones, and its backup can be restored to them.

Usage: FILE ATOLL [--control]. Needs root, for tmpfs in a mount namespace of its own. Three disks of 100 MiB hold a store of 44 MiB,
whose checkpoint takes 9 MiB. Two are replaced by the manual; later all are lost, and a backup is restored. The control's new disks have 400 MiB.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from lib.byhand import Node, World, judge, settle
from lib.case import SetupError
from lib.resp import Conn


def new_disk(node: Node, mib: int, keep: bool = False) -> None:
    shutil.copytree(node.dir, node.dir + ".old", dirs_exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "disk", node.dir], check=True)
    for name in os.listdir(node.dir + ".old") if keep else ["secret"]:
        shutil.copy(os.path.join(node.dir + ".old", name), node.dir)


def test(world: World, mib: int) -> tuple[bool, str]:
    a, *_ = nodes = world.mesh("abc")
    for node in nodes:
        node.stop()
        new_disk(node, 100, keep=True)
        node.start()
        settle(nodes)
    app, end = Conn(a.resp, 15), time.time() + 60
    for i in range(2250):
        while True:  # The app also rewrites older keys, so checkpoints come.
            replies = [app("SET", f"report:{k}", os.urandom(4000).hex() + " " * 12000) for k in (i, i // 2, i // 3)]
            if replies[0] == "OK":
                break
            if time.time() > end:
                raise SetupError(f"the store did not grow: {replies}")
    time.sleep(3)
    if a.once("SET", "before", 1) != "OK" or a.cli("backup", "all.atoll").returncode:
        raise SetupError("the store does not fit the first disks")

    for node in nodes[:2]:
        node.stop()
        new_disk(node, mib)
        node.start()
        settle(nodes)
    time.sleep(15)
    reply, used = a.once("SET", "after", 1), shutil.disk_usage(a.dir).used >> 20

    for node in nodes:
        node.stop()
        new_disk(node, mib)
    world.run("recover", "--dir", a.dir, "--id", a.name)
    for node in nodes:
        node.start()
    settle(nodes)
    for _ in range(3):
        done = a.cli("restore", "all.atoll", "--rate", "300")
        time.sleep(3)
    line = f"15 s after two new disks, with {used} MiB in use, SET gave {reply!r}; the third restore said {done.stdout + done.stderr!r}"
    return reply != "OK" or done.returncode != 0, line


def main(world: World, control: bool) -> tuple[bool, str]:
    try:
        return test(world, 400 if control else 100)
    finally:
        for node in world.nodes:
            node.stop(signal.SIGKILL)
            while os.path.ismount(node.dir):
                subprocess.run(["umount", node.dir], check=True)


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])
    judge(main)
