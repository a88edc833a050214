#!/usr/bin/env python3
"""After `recover` on a damaged folder, the manual's next step fails each time: `atoll restore` ends with STALE.

Promise: after `recover` "the mesh serves whatever its nodes still hold, and the backup fills in the rest" (docs/deploying.md, O67, O31).

Steps: a mesh has some keys, and writes a checkpoint. They are written again, and a backup is taken. Both keepers die.
One disk is wiped, and the other loses its checkpoint. The operator recovers that one, starts both, and restores the backup.

Expected: the restore succeeds, and the lost key is back.
Seen: every run of it fails with "STALE this node has a write to one of these keys, and may lack an earlier one to another", and says
that running it again finishes the job. XREAD of a stream gets "follow some that are across a split", and some lists are refused.
Cause, from the code: the log's writes rest on records of the lost checkpoint. `Recover` (`member/recover.go`) calls the copy whole, but
reads wait for those records until the lost folders are written off, which the manual's steps leave out. The restore reads with MGET first.

Usage: FILE ATOLL_BINARY [--control]. In the control the operator also runs `atoll forget --lost b`.
"""

import os
import signal
from pathlib import Path

from lib.byhand import World, judge, settle
from lib.case import need, sleep
from lib.resp import Conn

BEFORE = ["SET note 1", "INCR count", "MSET x 1 y 1", "SADD retyped 1", "XADD log * n 1"]
AFTER = ["INCR count", "INCR x", "SET retyped 2", "XADD log * n 2"]


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b = world.mesh("ab", "--beacons=false")

    def checkpoints() -> list[Path]:
        return list(Path(a.dir).glob("checkpoint-*"))

    for command in BEFORE:
        a.ask(*command.split())
    for _ in range(9):
        Conn(a.resp).pipeline([("SET", "big", os.urandom(30000)) for _ in range(200)])
    need(30, "no checkpoint", checkpoints)
    sleep(3)
    for command in AFTER:
        a.ask(*command.split())
    a.cli("backup", "all.atoll").check_returncode()
    for node in nodes:
        node.stop(signal.SIGKILL)
    for file in checkpoints():
        file.unlink()
    b.wipe()
    world.run("recover", "--dir", a.dir, "--id", "a").check_returncode()
    for node in nodes:
        node.start()
    settle(nodes)
    if control:
        a.cli("forget", "--lost", "b").check_returncode()
    for tries in range(1, 4):
        sleep(10)
        if (done := a.cli("restore", "all.atoll")).returncode == 0:
            break
    note = a.once("GET", "note")
    return note != "1" or done.returncode != 0, f"after {tries} restores the lost key is {note}; the last said {done.stderr!r}"


judge(test)
