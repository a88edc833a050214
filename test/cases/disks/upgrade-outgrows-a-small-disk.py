"""A store that takes an eighth of its disks under 0.6.0 does not fit them after the upgrade. All values are refused, and deletes stop the mesh.

Promise: docs/internals/storage.md: "Only a checkpoint gives room back, so the next one must always fit." docs/sizing.md: a disk needs
"room for three copies of the data, compressed", and "never deletes" are refused.
Steps: three keepers on disks of 96 MiB run 0.6.0. An app copies each notice of 250 bytes to 20 crews' keys, in one MSET. Upgrade all.
Overwrite one other key 2,000 times, and then delete the notices. No node crashes.
Seen: 0.6.0 leaves 80 MiB free. After the upgrade, a checkpoint fails with ENOSPC, and from about the 500th overwrite each gets
"the store is full: the disk of a has room for 0 MiB", with 50 MiB free. The deletes then fill the disks: "no confirmed host" for over 25 s.
Cause: one file has the keys in the order of their rows, so neighbours compress together. Parts (store/parts.go) divide them by hash, and are
over 10 times as large here. room.planIn's byFiles takes the last checkpoint or a parcel for a bound of the parts. Nothing goes back to
one file, which would fit: plan() and nextShape() choose parts whenever the disk is tight, and the dry run measures only that shape.
New since 0.6.0, which takes all the overwrites (--stay).
The control has values that compress by themselves. Needs root, for tmpfs in a mount namespace of its own.
"""

import os
import sys

from _disks import free_mib, judge_on_disks, repeat, start_on_disks, verdict
from lib.byhand import World, settle
from lib.releases import install, release

NOTICES, CREWS, EACH = 40_000, 20, 25


def keys(first: int) -> list[str]:
    return [f"inbox:{crew}:notice:{notice:036}" for notice in range(first, first + EACH) for crew in range(CREWS)]


def notices(control: bool):
    for first in range(0, NOTICES, EACH):
        texts = [os.urandom(12) + bytes(238) if control else os.urandom(250) for _ in range(EACH)]
        yield "MSET", *[word for i, key in enumerate(keys(first)) for word in (key, texts[i // CREWS])]


def test(world: World, control: bool) -> tuple[bool, str]:
    a, *_ = nodes = world.mesh("abc", start=False, binary=release("0.6.0"))
    start_on_disks(nodes, 96)
    filled, refusal = repeat(a, notices(control), 10)
    line = f"0.6.0 saved {filled * EACH * CREWS} keys, with {free_mib(nodes)} MiB free {refusal}"
    install(a.binary if "--stay" in sys.argv else world.binary, nodes)
    settle(nodes)
    saved, refusal = repeat(a, (("SET", "map", os.urandom(60_000)) for _ in range(2000)), 15)
    line += f"; after the upgrade {saved} of 2000 overwrites of one key were saved, then: {refusal!r}, with {free_mib(nodes)} MiB free"
    deleted, last = repeat(a, (("DEL", *keys(first * EACH)) for first in range(filled)), 25)
    stopped, line = verdict(nodes, f"{line}; {deleted * EACH * CREWS} keys were deleted, then: {last!r}")
    return stopped or bool(refusal), line


judge_on_disks(test)
