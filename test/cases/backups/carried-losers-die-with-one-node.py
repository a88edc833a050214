#!/usr/bin/env python3
"""When "carry in" ends, the losers of a written-off site are on one disk. If that is lost, so are they, and nodes differ for good.

Usage: FILE ATOLL_BINARY [--control]

Promises: O48, B5, A44, A34 (host and standby have saved the file; a written-off node loses no write; nodes agree after a merge).
Trigger: the standby merges the file, and dies as soon as that has ended. In the control it dies 8 s later.
Cause, by reading: a write to a key that was deleted and freed leaves the state at the first store that joins it (Floor.Outlived),
and is an orphan there. The others then get its record without it, and carryIn.spread does not wait for the orphans' rescue.
"""

import signal

from lib.byhand import World, judge, settle, split
from lib.case import sleep, within
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    sites = {name: ["--site", "clinic"] for name in "de"}
    nodes = a, b, c, d, e = world.mesh("abcde", "--beacons=false", each=sites)
    a.ask("SET", "beds", "old")
    settle(nodes)
    split([a, b, c], [d, e])
    settle([a, b, c])
    settle([d, e])
    d.ask("SET", "beds", "far")
    d.cli("carry", "out", "clinic.atoll").check_returncode()
    sleep(3)
    a.ask("DEL", "beds")
    a.cli("forget", "--lost", "d", "e").check_returncode()
    Conn(a.resp).pipeline([command for i in range(1500) for command in (("SET", i, 1), ("DEL", i))])
    sleep(32)  # until they are freed
    b.cli("carry", "in", "clinic.atoll").check_returncode()
    sleep(8 * control)
    b.stop(signal.SIGKILL)
    settle([a, c])
    split()
    settle([a, c, d, e])

    def answers() -> list[tuple[str | None, int]]:
        return [(node.ask("GET", "beds"), len(node.ask("ATOLL.CONFLICTS", "beds"))) for node in (a, c, d, e)]

    held = within(30, lambda: set(answers()) == {(None, 1)}, every=1)
    return not held, f"expected no value and one conflict on each node; got {answers()}"


judge(test)
