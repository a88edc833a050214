"""A keeper takes a merge whose parcel is small, but whose checkpoint is not. Deleting keys, as the error says, fills its disk, and the mesh stops for good.

Promise: docs/internals/storage.md: "Only a checkpoint gives room back, so the next one must always fit." docs/sizing.md: a keeper
that has no room for a merge keeps its own data, and "The island keeps its host and saves deletes."
Steps: two solo keepers, of which b has a disk of 64 MiB. In a split, an app on a copies each notice of 250 bytes to 50 crews' keys.
After the merge it deletes them all. No node crashes.
Seen: the parcel has 9 MB. b's checkpoint fails with ENOSPC, and no other is written. After about 250,000 of 350,000 deletes, b's disk holds
the parcel and 58 MB of logs. Every write then gets "TRYAGAIN no confirmed host", also after a restart of both.
Cause: a parcel has the keys in the order of their rows, so neighbours compress together. Parts (store/parts.go) divide them by hash, and are many
times as large. room.parcelRoom and planIn's byFiles take the parcel's size for a bound of the parts. Once the folder is cramped, logs have no limit,
and the dry run measures only parts, though one compressed file would fit. See also upgrade-outgrows-a-small-disk.
New since 0.6.0, which saves every delete.
The control has values that compress by themselves. Needs root, for tmpfs in a mount namespace of its own.
"""

import os
import shutil
import subprocess

from _disks import free_mib, judge_on_disks, repeat, verdict
from lib.byhand import World, settle, split
from lib.case import need, sleep, within

NOTICES, CREWS, EACH = 7000, 50, 8


def keys(first: int) -> list[str]:
    return [f"notice:{notice:0150}:{crew}" for notice in range(first, first + EACH) for crew in range(CREWS)]


def notices(control: bool):
    for first in range(0, NOTICES, EACH):
        texts = [os.urandom(12) + bytes(238) if control else os.urandom(250) for _ in range(EACH)]
        yield "MSET", *[word for i, key in enumerate(keys(first)) for word in (key, texts[i // CREWS])]


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b = nodes = world.mesh("ab", "--solo", start=False, each={name: ["--site", name] for name in "ab"})
    shutil.copytree(b.dir, b.dir + ".new")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "disk", b.dir], check=True)
    shutil.copytree(b.dir + ".new", b.dir, dirs_exist_ok=True)
    for node in nodes:
        node.start()
    settle(nodes)
    split([a], [b])
    sleep(6)
    filled, refusal = repeat(a, notices(control), 10)
    need(0, f"a got {refusal}", lambda: not refusal)
    split()
    within(30, lambda: b.once("DBSIZE") == NOTICES * CREWS, 0.5)
    sleep(10)
    line = f"the merge left b {free_mib([b])} MiB free, and a SET gets {a.once('SET', 'beds', 5)!r}"
    deleted, last = repeat(a, (("DEL", *keys(first * EACH)) for first in range(filled)), 25)
    return verdict(nodes, f"{line}; {deleted * EACH * CREWS} of {NOTICES * CREWS} keys were deleted, then: {last!r}")


judge_on_disks(test)
