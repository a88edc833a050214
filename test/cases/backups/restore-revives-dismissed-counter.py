#!/usr/bin/env python3
"""A restore skips a conflict that is listed, even as a counter with another total, or that was dismissed in this mesh.

Usage: FILE ATOLL [--control]. The counter was never SET. The control sets it to 0 first.
"""

import time

from lib.byhand import Node, World, judge, settle, split
from lib.case import SetupError


def main(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcdef", "--role", "keeper")
    hq, north, south, a = nodes[:2], nodes[2:4], nodes[4:], nodes[0]

    def regroup(*sides: list[Node]) -> None:
        split(*sides)
        for side in sides:
            settle(side)
        time.sleep(2)

    def run(*args: str) -> list[str]:
        if (done := a.cli(*args)).returncode:
            raise SetupError(done.stderr)
        return [entry[1] for entry in a.ask("ATOLL.CONFLICTS", "beds")]

    if control:
        a.ask("SET", "beds", 0)
        time.sleep(2)
    regroup(hq, north, south)
    a.ask("SET", "beds", 50)
    north[0].ask("INCRBY", "beds", 3)
    south[0].ask("INCRBY", "beds", 4)
    regroup(hq + north, south)
    saved = run("backup", "backup.atoll")
    regroup(nodes)
    merged = run("status")
    if (saved, merged) != (["3"], ["7"]):
        raise SetupError(f"the losers were {saved}, and then {merged}")
    dismissed, restored = run("conflicts", "dismiss", "beds"), run("restore", "backup.atoll")
    return bool(restored), f"the backup has the loser {saved}, which grew to {merged}; after its dismissal {dismissed}; after the restore {restored}"


if __name__ == "__main__":
    judge(main)
