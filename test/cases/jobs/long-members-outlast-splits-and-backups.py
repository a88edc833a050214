"""A sorted set's member may be as long as a list's item, and every part that names members takes it.

Promise: docs/commands.md, Limits, and docs/lists.md (a job queue needs no changes).
Steps: add members of 64 KiB. Give them other scores on both sides of a split. Heal, and restart every node.
Expected: a keeper and a cache read, scan and pop them. A backup and an export bring them back, and their conflicts can be dismissed.
The control's members have 1 KiB.
"""

import os

from lib.byhand import World, judge, settle, split
from lib.case import need

MEMBERS = 6


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d, cache = nodes = world.mesh("abcde", each={name: ["--role", "cache" if name == "e" else "keeper"] for name in "abcde"})
    jobs = sorted(os.urandom(512 if control else 32768).hex() for _ in range(MEMBERS))
    for job in jobs:
        cache.ask("ZADD", "retry", 1, job)
    need(10, "the members have not reached d", lambda: d.once("ZCARD", "retry") == MEMBERS)
    split([a, b, cache], [c, d])
    need(20, "the mesh has not split", lambda: a.status()["members"] == 3 and c.status()["members"] == 2)
    for node, score in (a, 2), (c, 3):
        for job in jobs:
            node.ask("ZADD", "retry", score, job)
    split()
    settle(nodes)
    need(30, "the merge has not ended", lambda: all(len(node.ask("ATOLL.CONFLICTS", "retry")) == MEMBERS for node in nodes))
    for node in nodes:
        node.stop()
    for node in nodes:
        node.start()
    settle(nodes)

    wrong = []
    for node in b, cache:
        cursor, scanned = ".", []
        while cursor != "0":
            cursor, page = node.ask("ZSCAN", "retry", cursor)
            scanned += page[::2]
        if scanned != jobs or node.ask("ZRANGE", "retry", 0, -1) != jobs or float(node.ask("ZSCORE", "retry", jobs[0])) != 3:
            wrong.append(f"{node.name} reads other members")

    other = World(world.binary)
    with other:
        fresh, _ = other.mesh("fg")
        for out, back, conflicts in (["backup", "saved"], ["restore", "saved"], MEMBERS), (["export", "e.jsonl"], ["import", "e.jsonl"], None):
            path = os.path.join(world.dir, out[1])
            for done in cache.cli(out[0], path), fresh.cli(back[0], path):
                if done.returncode:
                    wrong.append(f"{out[0]} and {back[0]}: {done.stderr[-200:]}")
            if fresh.ask("ZRANGE", "retry", 0, -1) != jobs or conflicts not in (None, len(fresh.ask("ATOLL.CONFLICTS", "retry"))):
                wrong.append(f"{back[0]} has not brought all back")
            fresh.ask("DEL", "retry")

    for conflict in cache.ask("ATOLL.CONFLICTS", "retry"):
        cache.ask("ATOLL.DISMISS", "retry", dict(zip(conflict[::2], conflict[1::2], strict=True))["version"])
    if cache.ask("ATOLL.CONFLICTS", "retry") or [cache.ask("BZPOPMIN", "retry", 1)[1] for _ in jobs] != jobs:
        wrong.append("conflicts are left, or the pops give other members")
    return bool(wrong), f"expected every step to work; got {wrong}"


judge(test)
