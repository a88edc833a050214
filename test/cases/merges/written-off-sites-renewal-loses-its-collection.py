#!/usr/bin/env python3
"""A cut-off site makes a timed hash, set and list lasting. It is written off, and returns. All three are gone, with no history.

Promise: a value comes back at a merge if another island renewed it (docs/guarantees.md). A written-off site that returns
"merges by the usual rules", and past 1.4 million freed keys its write goes to the history (docs/merging.md, O62, B8).

Steps: three collections have a deadline. In a split the south sends PERSIST for each, in time, and goes on serving them.
The north writes the south off. The keys expire there, and 1,500 other deletes start the freeing. The split heals.

Expected: the members are back, as with no write-off, or at least they are in the history.
Seen: every node, the south's too, has no such key and no conflict. Sorted sets and streams do the same, and so does EXPIRE.
If the south also added a member, a set or a list has only that one. A renewed string is gone too, but is listed.
Cause, from the code: the north has freed the expired rows, so its list of survivors (`store/survivors.go`) lacks them, and the south
drops its live copies as replaced. `Floor.Outlived` saves only writes that are news, and a renewal writes no row.

Usage: FILE ATOLL_BINARY [--control]. In the control the south is not written off.
"""

from lib.byhand import World, judge
from lib.case import SetupError, now, sleep
from lib.islands import Islands

MAKE = {"hash": ("HSET", "a", 1, "b", 2), "set": ("SADD", "a", "b"), "list": ("RPUSH", "a", "b")}


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, ends = mesh.app("n"), now() + 15
    for key, (command, *words) in MAKE.items():
        north(command, key, *words)
        north("EXPIRE", key, 15)
    mesh.arrange("n", "s")
    if [mesh.app("s")("PERSIST", key) for key in MAKE] != [1] * len(MAKE):
        raise SetupError("the renewal came too late")
    if not control:
        mesh.of("n")[0].cli("forget", "--lost", "s0", "s1").check_returncode()
    sleep(max(0, ends + 3 - now()))
    north.conn.pipeline([command for i in range(1500) for command in (("SET", i, 1), ("DEL", i))])
    sleep(36)
    before = [mesh.app("s")("TYPE", key) for key in MAKE]
    mesh.heal()
    sleep(10)
    south = mesh.app("s")
    after = {key: (south("TYPE", key), len(south.conflicts(key))) for key in MAKE}
    return ("none", 0) in after.values(), f"the south served {before}; after the merge the types and conflicts are {after}"


judge(test)
