#!/usr/bin/env python3
"""A written-off site returns. It goes on serving a string that the other site shows as deleted, for good.

Promise: within 30 s after a merge every node reads identical values (the brief). A written-off site that returns merges
by the usual rules (docs/merging.md, O62).

Steps: a key is a set, and then gets a string by SET. The mesh frees some deleted keys, and splits. The north writes the south off.
The south sets the key, and the north then deletes it, with enough other keys to start the freeing. The split heals.

Expected: the key is missing everywhere, and the south's value is a conflict.
Seen: so it is on the north's keepers. The south's give the value and no conflict, 35 s later and in one island.
Cause, from the code: the south's state has the old head beside the string. `Floor.Outlived` takes only the string out, so the key
is `Written` in the north. `State.Rescue` (`record/outlived.go`) then logs no state (`len(hidden) == 1`), and nothing ends the south's.

Usage: FILE ATOLL_BINARY [--control]. In the control the key has never been a set.
"""

from lib.byhand import World, judge, settle, split
from lib.case import sleep, within
from lib.islands import Islands


def free_keys(mesh: Islands) -> None:
    mesh.app("n").conn.pipeline([("SET", i, 1) for i in range(3000)])
    mesh.app("n").conn.pipeline([("DEL", i) for i in range(3000)])
    sleep(20)


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    if not control:
        mesh.app("n")("SADD", "k", "a")
    mesh.app("n")("SET", "k", "before")
    free_keys(mesh)
    mesh.arrange("n", "s")
    mesh.of("n")[0].cli("forget", "--lost", "s0", "s1").check_returncode()
    mesh.app("s")("SET", "k", "south")
    sleep(1)
    mesh.app("n")("DEL", "k")
    free_keys(mesh)
    split()
    settle(mesh.nodes)

    def shown() -> dict[str, tuple[str | None, int]]:
        return {node.name: (node.ask("GET", "k"), len(node.ask("ATOLL.CONFLICTS", "k"))) for node in mesh.nodes}

    agreed = within(35, lambda: len(set(shown().values())) == 1, every=1)
    return not agreed, f"the values and counts of conflicts are {shown()}"


judge(test)
