#!/usr/bin/env python3
"""A written-off site returns with a counter that it began anew. The other site has neither it nor a conflict, for good.

Promise: within 30 s after a merge every node reads identical values, and a loser stays in the history (the brief).
A written-off site that returns merges by the usual rules (docs/merging.md, O62).

Steps: a counter is 5. The mesh frees some deleted keys, and splits. The north writes the south off.
The south lets the counter expire.
The north deletes it, with enough other keys to start the freeing. The south counts 100 on the missing key. The split heals.

Expected: one answer everywhere, and the 100 as the value or in the history.
Seen: the south's keepers give 100, and the north's nil, 35 s later and in one island. No node lists a conflict.
So the confirmed increment is lost once the south's keepers are replaced.
Cause, a guess: the new life still has the old blank base, so `Floor.Outlived` (`record/outlived.go`) takes it out as it comes,
and `State.Rescue` neither lists it nor ends it in the south. If the mesh had freed nothing before the split, the nodes agree.
But then a new count on a key that had expired before the split goes to the history, though nobody deleted it.

Usage: FILE ATOLL_BINARY [--control]. In the control the south is not written off.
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
    mesh.app("n")("INCRBY", "k", 5)
    free_keys(mesh)
    mesh.arrange("n", "s")
    if not control:
        mesh.of("n")[0].cli("forget", "--lost", "s0", "s1").check_returncode()
    mesh.app("s")("PEXPIRE", "k", 100)
    sleep(1)
    mesh.app("n")("DEL", "k")
    free_keys(mesh)
    mesh.app("s")("INCRBY", "k", 100)
    split()
    settle(mesh.nodes)

    def shown() -> dict[str, tuple[str | None, int]]:
        return {node.name: (node.ask("GET", "k"), len(node.ask("ATOLL.CONFLICTS", "k"))) for node in mesh.nodes}

    agreed = within(35, lambda: len(set(shown().values())) == 1, every=1)
    return not agreed or (None, 0) in shown().values(), f"the values and counts of conflicts are {shown()}"


judge(test)
