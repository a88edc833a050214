#!/usr/bin/env python3
"""Well after a merge has ended, a polite restart ends a set that has no deadline, with the members that were added since.

Promise: a saved write survives a restart (the brief), and a key whose TTL is -1 does not expire.

Steps: the mesh has freed some keys. In a split a set expires in the north, and the south then adds to it. The north writes the
south off, and the split heals. The set shows with no deadline. An app adds `new`. The north's nodes restart politely, one at a time.

Expected, as in the control: the restart changes nothing.
Seen: the set is missing. `south` and `new` are only conflicts, though `new` was saved in a whole mesh after the merge.
Cause, from the code: the list had no room when the life was dropped (see written-off-sites-members-merge-wrongly-on-a-used-mesh.py),
so the merge found no residue. A store that starts has no limit until its first `LimitFreedList`, so replaying the log leaves
the residue now. The host then puts the old deadline into the living head (`withResidue`). So residue is applied at any later time,
and by whichever host happens to have it. The residue has been undone.
It showed in 3 of 6 runs. In the others the merge itself ended `south`, so the list presumably had room before the drop.

Usage: FILE ATOLL_BINARY [--control]. In the control no node restarts.
"""

from lib.byhand import World, judge
from lib.case import sleep
from lib.islands import Islands


def churn(mesh: Islands) -> None:
    app = mesh.app("n")
    app.conn.pipeline([("SET", i, 1) for i in range(3000)])
    app.conn.pipeline([("DEL", i) for i in range(3000)])
    sleep(22)


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    mesh.app("n")("SADD", "ward", "old")
    churn(mesh)
    mesh.arrange("n", "s")
    mesh.app("n")("EXPIRE", "ward", 1)
    sleep(2)
    mesh.app("s")("SADD", "ward", "south")
    mesh.of("n")[0].cli("forget", "--lost", "s0", "s1").check_returncode()
    churn(mesh)
    mesh.heal()
    sleep(10)
    mesh.app("n")("SADD", "ward", "new")
    before = mesh.app("n")("SMEMBERS", "ward"), mesh.app("n")("TTL", "ward")
    if not control:
        for node in mesh.of("n"):
            node.stop()
            node.start()
            mesh.heal()
    sleep(10)
    app = mesh.app("n")
    after = app("SMEMBERS", "ward"), app("TTL", "ward")
    return after != before, f"members and TTL: {before}, then {after}, with {len(app.conflicts('ward'))} conflicts"


judge(test)
