#!/usr/bin/env python3
"""A plain restore gives a live consumer group the progress of a destroyed one, so it never delivers those entries.

Promises: O32, and "a group delivers each entry at least once" (docs/streams.md).
Trigger: a group is destroyed shortly before a backup, or while any node is away. On a new mesh the app makes its group at 0,
as at every start, and then the backup is restored. The control restores first. The old mesh has it too, once the rows are freed.
Cause: the backup has the rows of the closed generation, and the new group has the same generation and round. rewoundGroups
(cmd/atoll/bulk/rewound.go) leaves out only the rows of groups that the file has, and sweepGroups then withdraws only "closed".
"""

from lib.byhand import World, judge
from lib.case import SetupError


def test(world: World, control: bool) -> tuple[bool, str]:
    old, _ = world.mesh("ab", "--beacons=false")
    new, _ = world.mesh("cd", "--beacons=false")
    for n in range(3):
        old.ask("XADD", "jobs", "*", "n", n)
    old.ask("XGROUP", "CREATE", "jobs", "g", 0)
    old.ask("XREADGROUP", "GROUP", "g", "c", "NOACK", "STREAMS", "jobs", ">")
    old.ask("XGROUP", "DESTROY", "jobs", "g")
    create = "XGROUP", "CREATE", "jobs", "g", 0, "MKSTREAM"
    if not control:
        new.ask(*create)
    if old.cli("backup", "b.atoll").returncode or new.cli("restore", "b.atoll").returncode:
        raise SetupError("the backup or the restore failed")
    if control:
        new.ask(*create)
    reply = new.ask("XREADGROUP", "GROUP", "g", "c", "STREAMS", "jobs", ">")
    got = len(reply[0][1]) if reply else 0
    return got != 3, f"expected a new group at 0 to deliver the stream's 3 entries, got {got}"


judge(test)
