#!/usr/bin/env python3
"""Stream entries that are restored during a split are still there after the merge.

Promises: O35 ("Restored values are new writes, so during a split they beat the other side's earlier ones"), B5, B15.
Trigger: in a split, a faulty job trims a stream at both sites. Seconds later the operator restores the backup at one site,
and the entries are back. At the merge they vanish again, and no conflict lists them. Restored members of a sorted set stay.
In the control the other site does not trim.
Cause: a restored entry is written to its old row, and withoutNeedless (internal/data/record/row.go) lets a delete of a stream's
row beat any value, however late. The known streams/earlier-delete-beats-later-group-writes is that rule on a group's rows;
its proposed fix keeps the rule for entries, on the belief that those are never written again.
"""

from lib.byhand import World, judge, settle, split
from lib.case import SetupError, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b, c, d = world.mesh("abcd", "--beacons=false", each={n: ["--site", "north"] for n in "cd"})
    for i in range(20):
        a.ask("XADD", "incidents", "*", "n", i)
        a.ask("ZADD", "queue", i, i)
    a.cli("backup", "backup.atoll")
    split([a, b], [c, d])
    settle([a, b])
    settle([c, d])
    for node in [a] if control else [c, a]:
        node.ask("XTRIM", "incidents", "MAXLEN", 1)
        node.ask("ZREMRANGEBYRANK", "queue", 0, -2)
    sleep(3)
    if a.cli("restore", "backup.atoll").returncode or a.ask("XLEN", "incidents") != 20:
        raise SetupError("the restore failed")
    split()
    settle(nodes)
    sleep(2)
    entries, conflicts = a.ask("XLEN", "incidents"), len(a.ask("ATOLL.CONFLICTS", "incidents"))
    return entries != 20, f"of 20 entries after the restore, the merge left {entries}, and {conflicts} conflicts; the sorted set has {a.ask('ZCARD', 'queue')}"


if __name__ == "__main__":
    judge(test)
