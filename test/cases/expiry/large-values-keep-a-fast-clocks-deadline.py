#!/usr/bin/env python3
"""Once a merge drops a clock that was ahead, the deadlines that it set must be brought forward, whatever the size of their values.

Promises: A46, A56, and internals/data.md ("the keepers that followed it bring its deadlines forward, starting 5 s later").
Trigger: a cut-off site reboots with its wall clocks a day ahead, saves 1,000 values of 4 kB for ten minutes, and rejoins.
They keep over a day to live, for good. The control has values of 100 bytes.
Cause: Store.Hasten (internal/storage/store/timed_by.go) puts up to 1,024 keys in one request, by the size of their names. Each op logs its whole
value, and the host refuses a request of over 2 MiB for good. Node.stepDroppedClock (internal/role/member/dropped_clock.go) sends the same one again
and again, and never reaches the keys after it.
Suggested fix: count the states' sizes in Hasten, or halve a request that was too large.
Showed: 3 of 3 runs.

A node tells a reboot by the kernel's boot ID, so the case gives its nodes another, in a mount namespace of its own.
"""

import os
import subprocess
import uuid
from pathlib import Path

from lib.stores import bulk, island, own_mounts
from lib.byhand import judge, split
from lib.case import sleep, within


def test(world, control):
    offset, boot = Path(world.dir, "offset"), Path(world.dir, "boot")
    offset.write_text("0s")
    boot.write_text(f"{uuid.uuid4()}\n")
    a, b, c, d = nodes = world.mesh("abcd", each={name: ["--clock-offset-file", str(offset)] for name in "cd"})
    sleep(2)
    for node in (c, d):
        node.stop(9)
    split([a, b], [c, d])
    subprocess.run(["mount", "--bind", boot, "/proc/sys/kernel/random/boot_id"], check=True)
    offset.write_text("24h")
    for node in (c, d):
        node.start()
    island(c, d)
    keys = [f"login:{i}" for i in range(1000)]
    bulk(c, [("SET", k, os.urandom(100 if control else 4000), "EX", 600) for k in keys], 40)
    split()
    island(*nodes)

    def late():
        return [ttl for ttl in bulk(a, [("TTL", k) for k in keys]) if not 0 < ttl <= 600]

    within(25, lambda: not late(), every=1)
    return bool(left := late()), f"expected at most 600 s to live, 25 s after the merge; {len(left)} of {len(keys)} keys have more {left[:1]}"


if __name__ == "__main__":
    own_mounts()
    judge(test)
