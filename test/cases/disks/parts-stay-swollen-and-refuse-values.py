"""A folder that is already in parts stays so, though one file would be far smaller. A small merge then has every value refused, for good.

Promise (docs/sizing.md): a disk "must have room for three copies of the data, compressed". 0.6.0 keeps the same data in 12 of the 64 MiB.
Steps: two solo keepers, of which b has a disk of 64 MiB, hold 10 MB of photos. In a split, an app on a copies each of 3,000 notices to 50 crews' keys.
After the merge it overwrites one small key. No node crashes.
Seen: b's parts take over 30 MiB, and each SET gets "the store is full: the disk of b has room for 0 MiB". Plain writes with no merge show it too:
a folder in parts took 15,984 such keys, where 0.6.0 took 76,608.
Cause: a keeper compared the shapes only before the first parts, or if they do not fit (measureCheckpoint returns early with hasParts).
The limit then goes by the swollen parts, and no later checkpoint tries one file.
New since 0.6.0, which saves the SET.
The control has values that compress by themselves. Needs root, for tmpfs in a mount namespace of its own.
"""

import os
import shutil
import subprocess

from _disks import free_mib, judge_on_disks, repeat
from lib.byhand import World, settle, split
from lib.case import need, sleep

NOTICES, CREWS, EACH = 3000, 50, 8


def notices(control: bool):
    for first in range(0, NOTICES, EACH):
        words = []
        for notice in range(first, first + EACH):
            text = os.urandom(12) + bytes(238) if control else os.urandom(250)
            words += [word for crew in range(CREWS) for word in (f"notice:{notice:036}:{crew}", text)]
        yield "MSET", *words


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b = nodes = world.mesh("ab", "--solo", start=False, each={name: ["--site", name] for name in "ab"})
    shutil.copytree(b.dir, b.dir + ".new")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "disk", b.dir], check=True)
    shutil.copytree(b.dir + ".new", b.dir, dirs_exist_ok=True)
    for node in nodes:
        node.start()
    settle(nodes)
    _, refusal = repeat(a, (("SET", f"photo:{i % 200}", os.urandom(40_000) + bytes(10_000)) for i in range(1000)), 10)
    split([a], [b])
    sleep(6)
    refusal = refusal or repeat(a, notices(control), 10)[1]
    need(0, f"a got {refusal}", lambda: not refusal)
    split()
    need(30, "the merge did not end", lambda: b.once("DBSIZE") == NOTICES * CREWS + 200, 0.5)
    sleep(10)
    saved, refusal = repeat(a, (("SET", "beds", i) for i in range(10)), 20)
    return bool(refusal), f"the merge left b {free_mib([b])} MiB free, and {saved} of 10 SETs were saved {refusal}"


judge_on_disks(test)
