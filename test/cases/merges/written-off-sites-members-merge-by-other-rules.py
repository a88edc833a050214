#!/usr/bin/env python3
"""A written-off site returns. Its earlier members beat later deletes, its late add never expires, and a winning field loses.

Promise: a written-off site that returns "merges by the usual rules" (docs/merging.md, O62). By those, the later write to a member
wins, an add before a string's DEL is a conflict, an add past the other side's deadline ends at the merge, and a new field stays.

Steps: in a split the south writes four collections. A second later the north removes what it has of them, writes the south off,
and frees its deleted keys. The split heals.

Expected, as in the control: `banned` has only `old`, `retyped` and `timed` are missing, and `emptied` has the south's field.
Seen: the removed member is back, the deleted key is a hash, the timed set lasts for ever, and the south's field is only a conflict.
Cause, from the code: `Floor.Outlived` (`record/outlived.go`) skips rows, since "a head judges its own rows". But the rows' markers,
and the head with its deletes and deadline, have been freed. So nothing compares the south's rows with the freed deletes.

Usage: FILE ATOLL_BINARY [--control]. In the control the south is not written off.
"""

from lib.byhand import World, judge
from lib.case import sleep
from lib.islands import App, Islands

BEFORE = ["SADD banned old", "SADD timed a", "HSET emptied a 1"]
SOUTH = ["SADD banned ann", "HSET retyped f 1", "SADD timed b", "HSET emptied b 2"]
NORTH = ["SADD banned ann", "SREM banned ann", "SET retyped 1", "DEL retyped", "EXPIRE timed 1", "HDEL emptied a"]
WANTED = {"SMEMBERS banned": ["old"], "TYPE retyped": "none", "TTL timed": -2, "HKEYS emptied": ["b"]}


def send(app: App, commands: list[str]) -> None:
    for command in commands:
        app(*command.split())
    sleep(1)


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    send(mesh.app("n"), BEFORE)
    mesh.arrange("n", "s")
    send(mesh.app("s"), SOUTH)
    send(mesh.app("n"), NORTH)
    if not control:
        mesh.of("n")[0].cli("forget", "--lost", "s0", "s1").check_returncode()
    sleep(3)
    mesh.app("n").conn.pipeline([("SET", i, 1) for i in range(3000)])
    mesh.app("n").conn.pipeline([("DEL", i) for i in range(3000)])
    sleep(30)
    mesh.heal()
    sleep(5)
    got = {read: mesh.app("n")(*read.split()) for read in WANTED}
    return got != WANTED, f"after the merge: {got}"


judge(test)
