#!/usr/bin/env python3
"""A hash that expired on one side is back, whole, if the other side renewed it.

Promises: A57, A66.
Trigger: a site loses power, and comes back with right clocks before its link does. Meanwhile the other site renews a hash and sets
one field. The old deadline passes at the rebooted site. After the heal the hash has only that one field, on every node, and the
others are conflicts. In the control only the site's processes restart.
Cause: after a reboot, with a node absent, State.End (internal/data/record/expiry.go) calls every older deadline's end early, and
leaves the rows out of the head's expired records. Head.Awaits (row.go) is then false, so the Tidier ends the rows at once. Those
writes replace the rows that the renewal would bring back.
Suggested fix: archive such rows without ending them, or list them as lost while they wait for the floor, as other expired rows do.
Showed: 3 of 3 runs.

A node tells a reboot by the kernel's boot ID, so the case gives its nodes another, in a mount namespace of its own.
"""

import subprocess
import uuid
from pathlib import Path

from lib.stores import island, own_mounts, same_data
from lib.byhand import judge, split
from lib.case import SetupError, need, sleep


def test(world, control):
    a, b, c, d = nodes = world.mesh("abcd")
    a.ask("HSET", "session", "user", "ana", "role", "medic", "seen", 1)
    a.ask("EXPIRE", "session", 8)
    same_data(*nodes)
    for node in (c, d):
        node.stop(9)
    split([a, b], [c, d])
    island(a, b)
    if a.ask("EXPIRE", "session", 3600) != 1:
        raise SetupError("the renewal came too late")
    a.ask("HSET", "session", "seen", 2)
    if not control:
        (boot := Path(world.dir, "boot")).write_text(f"{uuid.uuid4()}\n")
        subprocess.run(["mount", "--bind", boot, "/proc/sys/kernel/random/boot_id"], check=True)
    for node in (c, d):
        node.start()
    island(c, d)
    need(15, "the hash did not expire", lambda: c.ask("EXISTS", "session") == 0)
    sleep(1)
    split()
    island(*nodes)
    sleep(3)
    same_data(*nodes)
    got = a.ask("HKEYS", "session")
    return got != ["role", "seen", "user"], f"expected the renewed hash with role, seen and user; it has {got}"


if __name__ == "__main__":
    own_mounts()
    judge(test)
