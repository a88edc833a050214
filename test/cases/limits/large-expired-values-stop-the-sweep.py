#!/usr/bin/env python3
"""Keys that are past their deadline must be removed, whatever the size of their values.

Promises: A60, A43, and commands.md ("The host removes expired keys"; only over 20,000 a second make DBSIZE lag).
Trigger: a power cut of the whole mesh, during which the deadlines of 1,100 values of 30 kB pass. The host then never ends some hundreds
of them. DBSIZE counts them, they keep their memory, and the host spends over a whole core on them for good. New keys in nearby rows stop
expiring too. An MGET or EXISTS of them all gets STALE for good; only reading a few at a time ends them. In the control the values have 1 kB.
Cause: record.EndOps (internal/data/record/expiry.go) bounds a request by the size of the keys' names, and a sweep sends at least 200. After a reboot each end
archives its value, and sequencer.runWhole (internal/island/order/ahead.go) refuses a request of over 2 MiB for good. Node.stepExpiry
(internal/role/member/expiry.go) sends the same one again and again. Losers of 60 kB from a split slow it in the same way, through the limit of 16 MiB.
Suggested fix: bound these requests by the size of the keys' states, or halve one that was too large.
Showed: 3 of 3 runs.

A node tells a reboot by the kernel's boot ID, so the case gives its nodes another, in a mount namespace of its own.
"""

import os
import subprocess
import time
import uuid
from pathlib import Path

from lib.stores import bulk, island, own_mounts
from lib.byhand import judge
from lib.case import SetupError, now, sleep, within


def processor_seconds(node):
    return sum(map(int, Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def test(world, control):
    a, _ = nodes = world.mesh("ab")
    deadline = int(time.time()) + 6
    bulk(a, [("SET", f"tile:{i}", os.urandom(1000 if control else 30_000), "EXAT", deadline) for i in range(1100)], 8)
    for node in nodes:
        node.stop(9)
    if time.time() > deadline:
        raise SetupError("the deadline came too soon")
    (boot := Path(world.dir, "boot")).write_text(f"{uuid.uuid4()}\n")
    subprocess.run(["mount", "--bind", boot, "/proc/sys/kernel/random/boot_id"], check=True)
    sleep(deadline + 1 - time.time())
    for node in nodes:
        node.start()
    began = now()
    island(*nodes)
    gone = within(20, lambda: a.once("DBSIZE") == 0, every=0.5)
    size, used = a.once("DBSIZE"), f"{processor_seconds(a):.0f} s of processor in {now() - began:.0f} s"
    exists = a.once("EXISTS", *[f"tile:{i}" for i in range(1000)])
    return not gone or exists != 0, f"expected 0 from DBSIZE and EXISTS within 20 s; got {size} and {exists!r:.40}, and the idle host has used {used}"


if __name__ == "__main__":
    own_mounts()
    judge(test)
