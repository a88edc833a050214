#!/usr/bin/env python3
"""On a mesh that has freed keys before, a written-off site's members miss a deadline and an emptying.

Promise: a written-off site that returns "merges by the usual rules" (docs/merging.md). So its new field stays beside an HDEL,
and its add past the other side's deadline ends at the merge.

Steps: those of merges/written-off-sites-members-merge-by-other-rules.py, but the mesh has freed some deleted keys before the split.

Expected, as in the control: `timed` is missing, and `emptied` has the south's field.
Seen: `timed` lasts with no deadline, and the south's field is only a conflict. Streams and lists do as the set does.
Cause: keepers remember nothing of a dropped life. A fix must not need room in the list of freed keys, since the host drops every
waiting life before `limitFreedList` gives that room. See journal/decisions/residue-of-dropped-lives.md.

Usage: FILE ATOLL_BINARY [--control]. In the control the south is not written off.
"""

from lib.byhand import World, judge
from lib.case import sleep
from lib.islands import App, Islands

BEFORE = ["SADD timed a", "HSET emptied a 1"]
NORTH = ["PEXPIRE timed 100", "HDEL emptied a"]
SOUTH = ["SADD timed b", "HSET emptied b 2"]
WANTED = {"TTL timed": -2, "HKEYS emptied": ["b"]}


def send(app: App, commands: list[str]) -> None:
    for command in commands:
        app(*command.split())
    sleep(1)


def churn(app: App) -> None:
    app.conn.pipeline([("SET", i, 1) for i in range(3000)])
    app.conn.pipeline([("DEL", i) for i in range(3000)])
    sleep(25)


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    send(mesh.app("n"), BEFORE)
    churn(mesh.app("n"))
    mesh.arrange("n", "s")
    send(mesh.app("n"), NORTH)
    send(mesh.app("s"), SOUTH)
    if not control:
        mesh.of("n")[0].cli("forget", "--lost", "s0", "s1").check_returncode()
    sleep(3)
    churn(mesh.app("n"))
    mesh.heal()
    sleep(30)
    got = {read: mesh.app("n")(*read.split()) for read in WANTED}
    return got != WANTED, f"30 s after the merge: {got}"


judge(test)
