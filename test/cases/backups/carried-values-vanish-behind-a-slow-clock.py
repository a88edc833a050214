#!/usr/bin/env python3
"""A value whose deadline a merge's clock jumps over must go to the history, by a carried file as by a link.

Promises: O44, B5, and clocks.md ("A value whose deadline the clock jumped over goes to the history"; A60).
Trigger: a cut-off site loses power, and its machines have no clock battery, so its mesh clock falls behind by the time that
it was off. It saves values with a deadline that is shorter than that time. A file carries them to the other site, which ends
them at once and lists nothing. A file back then ends them at their own site too, before their time. The control uses a link.
Cause: Node.deadlineClock (internal/role/member/expiry.go) takes a deadline for leapt over only if it is from before the host's
epoch (Clock.Sure). A link's merge opens an epoch, but carry in does not. State.End (internal/data/record/expiry.go) then archives nothing.
Suggested fix: move Sure forward at every carried file, on the host too, or at any records of an origin that is new to the host.
Showed: 3 of 3 runs.

A node tells a reboot by the kernel's boot ID, so the case gives its nodes another, in a mount namespace of its own.
"""

import subprocess
import uuid
from pathlib import Path

from lib.stores import bulk, island, losers, own_mounts
from lib.byhand import judge, split
from lib.case import SetupError, now, sleep


def carry(source, to, name):
    for node, way in ((source, "out"), (to, "in")):
        if (done := node.cli("carry", way, name)).returncode:
            raise SetupError(done.stderr)


def test(world, control):
    offset, boot = Path(world.dir, "offset"), Path(world.dir, "boot")
    offset.write_text("0s")
    boot.write_text(f"{uuid.uuid4()}\n")
    a, b, c, d = nodes = world.mesh("abcd", each={name: ["--site", "far", "--clock-offset-file", str(offset)] for name in "cd"})
    sleep(6)
    split([a, b], [c, d])
    island(a, b)
    for node in (c, d):
        node.stop(9)
    sleep(25)
    subprocess.run(["mount", "--bind", boot, "/proc/sys/kernel/random/boot_id"], check=True)
    offset.write_text("-400000h")
    for node in (c, d):
        node.start()
    island(c, d)
    keys, began = [f"position:{i}" for i in range(20)], now()
    bulk(c, [("SET", k, "ridge", "EX", 20) for k in keys])
    if control:
        split()
        island(*nodes)
    else:
        carry(c, a, "there")
        sleep(1)
        carry(a, c, "back")
    sleep(2)
    lost = {n.name: sum(value is None and not history for value, history in zip(n.ask("MGET", *keys), losers(n, keys))) for n in (a, c)}
    if (took := now() - began) > 19:
        raise SetupError("the merge took as long as the deadline")
    return any(lost.values()), f"expected 20 values with EX 20 as values or conflicts after {took:.0f} s; in neither place, by node: {lost}"


if __name__ == "__main__":
    own_mounts()
    judge(test)
